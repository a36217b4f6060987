# The simulation

## The problem

`model/check` covers [the rules of ownership](model-checking.md) for two or three nodes, but it checks a model, and
leaves out rejoining, conditions, deletion, segments and progress. Tests on real
processes cover the code, but meet a few hundred faults an hour and cannot be replayed. Bugs that
need three things to go wrong within one round trip fall between the two.

## What was built

`testing/simulation` runs the real node, router and indexer code on one thread and Tokio's paused
clock. Only sockets, the S3 client and the disk cache's files are replaced. A seed draws a plan
(`plan.rs`), faults (`faults.rs`) and a workload of JSON requests (`workload.rs`).

    cargo run -p freshet-simulation -- --seeds 1000            # on all cores
    cargo run -p freshet-simulation -- --first 85 --log debug  # one seed, with its log

A run fails if a namespace's history is not linearizable against a plain map, if a refused write
has any effect, if a resent key gets another answer, on any 500 or any panic in any task, or if,
once the faults stop, the cluster does not recover, index everything, rid the bucket of every
deleted row, and give the same answers after losing every process and disk. Every row carries a
mark that can be found in the bucket's raw bytes, so the garbage check needs no knowledge of formats.
A seed replays exactly on the same code: a test compares a digest of every bucket request and reply.

## The recorded run

`cargo run --release -p freshet-simulation -- --seeds 10000 --threads 14`, at 85c17f6: **all 10,000 passed**,
in 123 s, with 221,179 faults in 190 simulated hours, and 3.4 million reads and 1.5 million writes answered.

The run before it was `--seeds 10000 --threads 12 --failures 20`, at fefa341: **9,999
seeds passed and one failed**, in 474 s with about four cores to itself.

The failure, seed 5501, was the check's. A write that its client had given up on took effect just
after the final read, as it may, and the garbage check took its rows for garbage. The check now reads
again before it fails, and goes on only if the rows differ in a way that the history explains. That
changes no passing run, and the seed passes.

| In that earlier run | |
|---|---|
| Simulated time | 187 hours |
| Faults | 221,449 |
| Reads and writes answered | 3,599,977 and 1,501,033 |
| Writes of unknown outcome; duplicates sent on purpose | 38,069; 130,880 |
| Evictions; takeovers | 113,086; 124,865 |
| Handovers; namespaces shed for load | 37,051; 3,523 |
| Folds; merges | 123,275; 89,804 |

`scripts/test simulation` runs the first 200 seeds and 100 new ones.

In `tests/scenarios`, 256 nodes and 8 indexers that start together agree on the roster after 2.84 s.
When a quarter of the nodes then lose power, all 256 namespaces answer again within 2.86 s.

## Can it fail?

`scripts/plant-bugs` puts each bug of `testing/simulation/planted.toml` into a scratch copy and runs
seeds from 0 until one fails. The first nine are the model's.

| Bug | Failing seed | Seconds | Shown as |
|---|---|---|---|
| `no-proof` | 12 | 0.2 | not linearizable |
| `no-quarantine` | 1 | 0.1 | not linearizable |
| `lease-from-reply` | 12 | 0.2 | not linearizable |
| `old-roster` | 2 | 0.4 | not linearizable |
| `no-seal` | 2 | 0.3 | not linearizable |
| `collect-seals` | 103 | 1.7 | not linearizable |
| `ack-out-of-order` | 12 | 0.2 | not linearizable |
| `early-release` | 1 | 0.1 | not linearizable |
| `claim-while-evicted` | 428 | 5.3 | not linearizable |
| `publish-overtaken-fold` | 3 | 0.3 | not linearizable |
| `clean-up-unknown-swap` | 75 | 1.2 | a reply that makes no sense |
| `publish-without-receipts` | 21 | 0.2 | a duplicate's answer differed |
| `fold-drops-tombstones` | 971 | 13.9 | not linearizable |
| `merge-drops-tombstones` | 2168 | 32.4 | not linearizable |
| `collect-work-in-progress` | 79 | 1.3 | a reply that makes no sense |
| `collect-successors-segments` | 82 | 1.6 | a reply that makes no sense |
| `leak-merged-segments` | 9 | 0.8 | garbage |

Measured at 85c17f6 with `--threads 16`. The two that drop tombstones take over 900 seeds, so the 300 of an ordinary
test run would usually miss them.

Three were not caught at first:

- `old-roster` survived 600 seeds. A node that is cut off from the bucket cannot claim anything, so
  a stale roster never met a fresh head. The fault that holds back only the roster's replies was
  added, and the bug was changed to the model's form, with no quarantine.
- `merge-drops-tombstones` survived 1,500, and `fold-drops-tombstones` at least 684. Tiny segments
  are always merged all together, and folds seldom overlapped. Some runs now start from a 1.2 MB
  row, and some have an 8 KiB backlog limit. Both stay the hardest to find, since the owner's own
  snapshot hides the damage until the namespace is opened again.

## The checker

porcupine-rs was not tried here: in an earlier trial it gave no verdict with 16 overlapping
operations on one register, and these histories cannot be split by key, since batches are atomic.
Ours is checked against trying every order, on 5,000 random histories. It took four versions.

| Version | Seeds that it held up for over 4 to 6 s, on a busy machine |
|---|---|
| Keep every possible state | about 5 of 48 |
| Drop dominated ones before expanding them | 9 of 121 |
| Leave unknown writes out until an answer needs one | 8 of 401 |
| The same, and the workload leaves fewer writes in doubt | 11 of 5,000; 7 of those took over 15 s |
| **Use the stamps in the rows that reads saw** | those 11 took 0.2 to 4.0 s |

The last should have been the first: every row names its write, so most orders refute themselves.
It is still exponential in the writes that overlap; 28 at once are out of its reach.

## What it allows, and why

The first checks demanded more than the system promises in three places. Each exception was
reviewed by someone who had not written it, and two were found too wide and narrowed.

- A listing may be ahead of queries by one creation or deletion that is saved but not yet
  acknowledged. That change must then be the next one, and must happen.
- A keyed change that was refused, or found no namespace, leaves no receipt, so an earlier attempt
  under the same key may still be applied after it.
- A PUT that lands more than a grace period after it was sent, unknown to its sender, may leave one
  object that is never collected. It must still cost no answer.

## What it does not cover

Threads: tasks interleave only where they wait, so a race between two lines of synchronous code is
invisible. Large data: namespaces hold a few dozen 4-d rows, so clustering and recall are tested in
`crates/search`. Standby warming needs a 32 MiB segment, and has one staged story but no random
faults. The network code and the S3 client are left to the tests on real processes.

The time that purging takes: garbage may outlast `purge_within` (2 to 60 s here) by 1,200 s, so runs
show that it goes, and not that it goes in time.

Two limits on the workload (603411d) spare the checker: with over two writers, reads are at most
200 ms apart; and with eight writes in doubt, a namespace is not deleted, restored or backed up again.
They predate the pruning by stamps. With both removed at 62de183, `--seeds 500` passed in 33 s.

The bugs that it found are in [bugs.md](bugs.md). None lost a write or gave a stale answer.
