# The simulation

## The problem

`model/check` covers [the rules of ownership](model-checking.md) for two or three nodes, but it checks a model, and
leaves out rejoining, conditions, deletion, segments and progress. Tests on real
processes cover the code, but meet a few hundred faults an hour and cannot be replayed. Bugs that
need three things to go wrong within one round trip fall between the two.

## What was built

`testing/simulation` runs the real node, router and indexer code on one thread and Tokio's paused
clock. Only sockets, the S3 client and the disk cache's files are replaced. A seed draws a plan
(`plan/`), faults (`faults/`) and a workload of JSON requests (`workload/`).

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

`scripts/test simulation` runs the first 2,000 seeds and 100 new ones.

In `tests/scenarios`, 256 nodes and 8 indexers that start together agree on the roster after 2.84 s.
When a quarter of the nodes then lose power, all 256 namespaces answer again within 2.86 s.

## Can it fail?

Each bug of `testing/simulation/planted.toml` has a switch point in the product, `planted("name")`, which is the
constant `false` unless the feature `planted-bugs` is on. The `freshet` program refuses to compile with that feature.
`scripts/plant-bugs` turns the bugs on in turn, and `scripts/test planted` requires the same 2,000 seeds to catch each.
They used to be patches of the source's text. Those needed a build each, no test ran them, and any edit nearby disarmed
them. A test now compares the list with the switch points.

The table gives the share of seeds that fail. *Before* is c0fc46b, where faults struck at random times
(`scripts/plant-bugs --seeds 300 --failures 300`). *After* is with the [aimed faults](#aiming-the-faults) of d7a7ab6
(`--seeds 1000 --failures 4`). Four failures give a rate only to within a factor of two or so. Any change to the product
reshuffles the seeds, and a bug that fails 0.7% of them then escapes all 1,000 about once in a thousand changes.

| Bug | Before | After | Seeds until the fourth failure |
|---|---|---|---|
| `joined-not-found` | 0 | 0.7% | 600 |
| `adopt-by-revision` | 0.3% | 0.9% | 456 |
| `copy-cleans-unknown-swap` | 0.3% | 1.1% | 368 |
| `reclaim-no-quarantine` | 0 | 1.4% | 280 |
| `publish-overtaken-fold` | 0.3% | 1.7% | 239 |
| `collect-seals` | 1.0% | 1.8% | 217 |
| `clean-up-unknown-swap` | 1.0% | 1.9% | 214 |
| `forget-doubt` | not run | 1.9% | 208 |
| `fold-drops-tombstones` | 0 | 2.2% | 186 |
| `release-serves-through-swap` | 0 | 2.3% | 172 |
| `delete-unproved` | 0 | 2.4% | 167 |
| `skipped-write-unproved` | 0 | 2.9% | 139 |
| `claim-while-evicted` | 0 | 2.9% | 138 |
| `old-roster` | 1.7% | 3.1% | 130 |
| `merge-drops-tombstones` | 0 | 3.4% | 117 |
| `takeover-skips-creation` | 2.3% | 4.0% | 100 |
| `absent-write-unproved` | 0 | 4.1% | 98 |
| `ack-out-of-order` | 1.7% | 6.9% | 58 |
| `no-clock-margin` | 0 | 6.9% | 58 |
| `lease-from-reply` | 7.3% | 8.0% | 50 |
| `resend-without-key` | not run | 8.7% | 46 |
| `handover-serves-through-swap` | 0 | 12% | 34 |
| `early-release` | 3.0% | 13% | 30 |
| `collect-successors-segments` | 0.7% | 14% | 28 |
| `leak-merged-segments` | 19% | 16% | 25 |
| `no-seal` | 9.3% | 20% | 20 |
| `copy-no-recheck` | 12% | 29% | 14 |
| `publish-without-receipts` | 26% | 33% | 12 |
| `successor-forgets-resends` | not run | 36% | 11 |
| `no-quarantine` | 14% | 40% | 10 |
| `collect-work-in-progress` | 4.3% | 40% | 10 |
| `apply-overtaken-attempt` | not run | 50% | 8 |
| `delete-drops-tail-receipts` | 21% | 50% | 8 |
| `no-proof` | 35% | 67% | 6 |

One more, describing a copy's source without a proof, failed none of 1,000 seeds, and we wrongly concluded that it was no
bug. The destination's own proof does keep it from asking an owner whose successor has acknowledged a write. But the owner
that it asks may be replaced afterwards, while it still replays. It then finds the log collected, takes it for empty, and the
copy has no rows. That needs both nodes to miss the roster for a whole takeover and fold without the destination being evicted,
which no seed has done, so it has a staged story: `a_copy_is_not_made_from_a_source_that_was_replaced_while_it_replayed`.

In the first version, three bugs were not caught at once:

- `old-roster` survived 600 seeds. A node that is cut off from the bucket cannot claim anything, so
  a stale roster never met a fresh head. The fault that holds back only the roster's replies was
  added, and the bug was changed to the model's form, with no quarantine.
- `merge-drops-tombstones` survived 1,500, and `fold-drops-tombstones` at least 684. Tiny segments
  are always merged all together, and folds seldom overlapped. Some runs now start from a 1.2 MB
  row, and some have an 8 KiB backlog limit. Both are hard to find, since the owner's own
  snapshot hides the damage until the namespace is opened again.

## Aiming the faults

Three planted stale reads passed 3,000 seeds. Each needs a fault within the few milliseconds of one swap, then a write
that another node acknowledges, and then a read at the old owner within its lease. More seeds buy such a product of small
chances very slowly, so each factor is now arranged on purpose.

- **Ambushes** (`faults/ambush.rs`). The bucket and the network say which step a request is: a claim, handover, release,
  seal, append, roster read and so on (`world/steps.rs`). An ambush catches the next one just before or after it takes effect. It
  then delays it, fails it, fails its resends too, or kills, pauses, cuts off or replaces its sender.
- **Probes** (`workload/probes.rs`). Clients write around a fault's victim. After an acknowledgment they at once ask every node that
  believes that it is the owner, with a read and with a change that is likely to do nothing.
- **Constant moves** (`faults/moves.rs`). These also rebuild each namespace from the bucket again and again.
- **Themes** (`plan/themes.rs`). An eighth of the seeds each are about moves, takeovers, lifecycles, indexing, merging and routing, and a quarter are
  drawn as before, with the new faults among the old. Themed runs go through several namespaces in turn, since one that has
  four writes in doubt gets only keyed writes from then on.
- **Bandwidth** (`world/bandwidth.rs`). In half of the runs all of a process's transfers share 4 or 20 MiB/s.
- **Marks.** `--require-marks` fails unless every step was ambushed on both sides, and some rare outcomes were reached.

What did not work at first:

| Attempt | Result | Why, and the change |
|---|---|---|
| Hold only the request that was caught | `ack-out-of-order` failed 4 of 600 seeds | The sender's hedge went round it. Its resends are held too. |
| Depose owners as often as possible | `reclaim-no-quarantine` failed 0 of 100 takeover seeds | Most likely no node was left to acknowledge a write. With one fault at a time, and a blow that exhausts a step's resends, 21 of 150. |
| Treat all calls between nodes as one step | `adopt-by-revision` failed 0 of 100 move seeds | Few ambushes lost the reply to a preparation. As a step of its own, with a blow that fails it at once, 17 of 150. |
| A large segment of 20 rows | `merge-drops-tombstones` failed 2 of 500 seeds | Five hidden rows had it merged too. With 120 rows, 13 of 100 indexing seeds. |
| Every client with a key resends until it is answered | `forget-doubt` failed 0 of 300 seeds | An untrue refusal was never the last word. Some now believe the first reply. |

The last was one of six further changes, planted afterwards to look for gaps. Two were caught at first sight. One is dealt with
[below](#a-blind-trial). Two others passed 300 seeds, and were [settled later](#two-changes-that-no-seed-caught).

A seed now costs about 0.4 s of one core, which is about twice what it did. Seeds 0 to 999 and 100,000 to 102,499 pass.

## A blind trial

The bugs above were chosen by people who knew the tests, and the tests were then tuned on them. So ten more were chosen
from the product's code alone, and committed before their author read any test. The commit's message gives each one's
interleaving. **Eight of the ten failed one of the first 1,000 seeds,** one of them only just. The table gives the share of
seeds that fail (`scripts/plant-bugs NAME --seeds 1000 --failures 5`). The last three rows were known gaps, and not blind.

| Bug | At first sight | Now | What was missing |
|---|---|---|---|
| `collect-inherited-tail` | 5 of 5 | | |
| `release-skips-inherited-log` | 5 of 6 | | |
| `handover-lists-tail-early` | 5 of 10 | | |
| `repeat-before-commit` | 5 of 15 | | |
| `forget-earlier-eviction` | 5 of 28 | | |
| `stall-extends-lease` | 5 of 53 | | |
| `seal-tried-once` | 5 of 132 | | |
| `merge-ignores-rowless-segments` | 2 of 1,000 | 5 of 204 | Merges took milliseconds, and a fold seldom held only deletes. The merging theme slows merges, and has writers keep to one action for seconds. |
| `receipts-expire-by-oldest` | **0 of 1,000** | 5 of 256 | Keys were resent at three quarters of their window at the latest. Now every process is killed in the window's last 10 ms, and the bucket must still hold the receipt. |
| `silent-relay-did-nothing` | **0 of 1,000** | 5 of 139 | A cut makes calls hang, and a router takes a detour only when they fail. The fault `Detour` breaks the link, and loses replies on the way round. |
| `refusal-after-doubt` | | 5 of 168 | A call that fails may now be delivered later, slow folds fill the backlog, and clients with a key may believe a refusal. |
| `route-after-pause` | | 5 of 78 | The fault `PauseWithWrite` pauses an owner straight after it takes a write in, which must then never be applied. |
| `sequence-after-pause` | | 5 of 153 | The same. |

The misses were not rare interleavings. Each was a path that no seed took at all, so more seeds would not have helped.
Slow merges and short streaks within the indexing theme left the first at 1 or 2 of 1,000, since its probes kept upserting.
Late writes without slow folds left `refusal-after-doubt` at 1 of 1,000. With two more themes, the fixed seeds went from 1,000 to
1,600, so that each theme keeps its 200. The two themes for followers made it 2,000.

The stronger runs found no bug in the product, and one in the simulation: it had peers read the roster early by calling them
from outside their machines, which hid a pause from a paused peer.

## Where features meet

A review found a stale read that no seed could reach, because every process had the cluster's lease. No seed had a keyword query, a second
vector or a change to an index's options either, and each theme took away the faults of the others. Now:

- **A quarter of the seeds have two themes.** The second is applied to the first's plan, and the first's faults, targets and actions are added back.
  Followers' faults can join any theme. Crossing every seed with everything was not chosen: a theme works by taking other trouble away.
- **In half of the seeds, processes differ** (`plan/setup.rs`) in lease, caches, grace, purging time, backlog limit and more, anew at each start.
  The process that creates the cluster has the plan's own settings, since faults are timed by its lease. A bound, such as the purge deadline, then
  goes by the greatest setting. A clock is frozen on just those processes that trust no lease.
- **Rows may have a text and a second vector,** and the model has the options of the schema. A query that they disallow must get its 400 at the right
  place in the history, like any other answer.

Scores cannot be compared for equality, since the product adds up `f32`s in an order of its own. Two rows whose scores differ only by rounding may
also change places, or be cut off differently. So each row must have its own score, and each place the score that belongs there, to five digits.

With `scripts/plant-bugs --seeds 2000 --failures 12`, just after these changes:

| Bug | Share of seeds that fail |
|---|---|
| `scores-count-hidden-rows` | 39% |
| `split-loses-a-piece` | 31% |
| `text-index-of-old-setting` | 21% |
| `score-beside-doubt` | 9% |
| `schema-change-unlogged` | 8% |
| `second-vector-misplaced` | 4 of the first 8 |

Two bugs in the mapping between a segment's second index and its rows were tried first, and **no seed caught either** (0 of 2,000, and 0 of 500). A segment
of a few rows has every row measured in full, so its codes decide nothing. That is left to [the fault run](fault-runs.md#text-a-second-vector-and-split-merges).

Mixing did not dilute the older bugs. The rarest, `joined-not-found`, failed 11 of the 2,000 seeds, and the next three about 15 each. At 11, a change that
reshuffles the seeds loses a bug about once in 60,000 times. Aim for that much when you plant one.

## Two changes that no seed caught

**A proof that still holds at the instant of its expiry is a bug.** Under a lease of 0, a proof expires at the instant at which its read was sent. If the clock
is frozen in that instant, a query that comes after any length of time was asked "at" that instant too, and the old reply proves it fresh. A pause at a random time
almost never begins there. The fault `FreezeAtRead` does, and `proof-at-expiry` now fails 4 of 290 seeds. Its first version failed 0 of 2,000: it stopped the clock
*before* the roster was read, and a paused process's reads do not travel, so the reply showed the eviction.

**A prepared handover that is kept after a claim is not.** It can be promoted only under the head that it was prepared for, and only once that is known to be saved.
A node that finds this head promotes it, and does not claim. If it claims an earlier head, the two swaps compete and only one is saved. If it claims a later one, the
prepared head was replaced without this node serving under it, which takes its eviction; that head then names an incarnation that can prove nothing, and whose
epoch is sealed. So dropping the replica only frees memory, as its comment now says. With it kept, 8,000 seeds had no failure of that kind.

## The checker

porcupine-rs was not tried here: in an earlier trial it gave no verdict with 16 overlapping
operations on one register, and these histories cannot be split by key, since batches are atomic.
Ours is checked against trying every order, on 5,000 random histories, and on 5,000 more with
attempts that were resent without a key. It took four versions.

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

A listing may be ahead of queries by one creation or deletion that is saved but not yet acknowledged. That change must then be the next one, and must happen.
A merge may [hold live rows twice](#shares-that-are-abandoned-at-the-deadline) at the purge deadline.

Two more exceptions went with the bugs that they excused. An attempt may no longer be applied after its resend was refused or found no namespace, and so the network now delivers
any change late, where it did so only with upserts. And no late PUT may stay in the bucket.

## What it does not cover

Threads: tasks interleave only where they wait, so a race between two lines of synchronous code is
invisible. Large data: namespaces hold at most 240 4-d rows, so clustering and recall are tested in
`crates/search`. Standby warming needs a 32 MiB segment, and has one staged story but no random
faults. The network code and the S3 client are left to the tests on real processes.

Bandwidth is limited, but with at most a few megabytes in a namespace no takeover comes near filling a link. The dropping of
changes that were held through a pause is checked only for writes that reach their owner directly, and not for deletions or copies.

The two limits on the workload of 603411d are gone: runs with many writers may read seldom, and writes in doubt keep no namespace from being deleted or copied.
One older limit spares the checker: past four writes in doubt in a namespace, writers resend under a key.

The bugs that it found are in [bugs.md](bugs.md). None lost a write or gave a stale answer.

## Runs of a hundred thousand seeds

Each used the dev profile, at about 0.4 s of CPU a seed: `cargo run -p freshet-simulation -- --first FIRST --seeds N --failures 250`.
A seed replays only on its own commit.

| Commit | First seeds | Seeds | Failed |
|---|---|--:|---|
| eb91cae | 7,000,000 and 7,100,000 | 100,000 | 8 copies that never finished; 1 log entry without a marker |
| f57d6d6 | 7,200,000 | 80,000 | 1 live row stored twice at the deadline (7215651) |
| ed1cb9e | 8,000,000 | 100,000 | 1 history that was not linearizable (8094633); 2 copies (8027767, 8079595); 1 live row stored twice (8086254) |
| a6e38e2 | 10,000,000 | 100,000 | 1 copy (10099422) |
| With mixed themes | 20,000,000 and 21,000,000 | 31,000 | 1 merge that shedding abandoned again and again; 1 run of merges past the deadline |
| With copies as objects | 30,000,000 | 48,000 | 2 shared reads of a deleted copy; 3 rewritings that outlasted the purge deadline |
| With the deadline in the head | 40,000,000 | 100,000 | **1 acknowledged write deleted**; 6 dead segments on a new owner's cache disk; 1 query too slow for its client |
| With those fixed, but for the query | 50,000,000 | 100,048 | 2 purges or folds that were late on nodes with two places (50001563, 50059161); 2 indexes that an indexer of 12 KiB took over a minute to finish (50065525, 50076674; [fixed](#indexes-that-took-over-a-minute)). The first two led to [a queue for sweeps](#sweeps-that-waited-for-a-place) |
| 4c523c1 | 90,000,000 | 100,008 | 2 exact searches too slow for their client (90008435, 90027694), which are [**open**](#exact-searches-that-are-never-answered) |

[bugs.md](bugs.md) has the fixes. The 2,000 seeds that CI runs showed none of these, so a large run belongs after every change to the protocol.
The lost write needed a claimant whose seal was held for four seconds. Meanwhile its successor folded only part of the old epoch, and the claimant ran a sweep
before it heard of its eviction. Late seals were known to mislead followers, but nobody had asked what their own sender would conclude.
The wrong answer needed a broken connection, a missing namespace, and its creation within the second that a request was held up.

The copies are [understood and fixed](copies.md). The other kind of failure was **a live row in the bucket twice at the purge deadline**. It needs an indexer of 12 KiB, which splits merges into many shares and runs one job at a time.

Seed 8086254 was replayed on its commit with every finding printed: fourteen segments held spare copies of live rows, and none held a dead one. The purge had
ended, and merges that only save queries some work were following one another, the last with sixteen shares in 13 s. Two causes of needless rewriting are gone
(split merges that started beside others, and tombstones that began a new wait in each merge). But one merge may take any time, and the guarantees ask only that
dead rows and orphans be gone, so no change to the product could make that check always pass.

It now reports every finding, and is unchanged for dead rows, log entries and orphans. A segment may hold live rows again only if the bucket's history shows a merge:
a head goes on to name it, or named it until less than a grace period before. All merging must then end within three minutes, still with no request.
Seeds 71008964, 71015552 and 71016450, which failed the old check at 9fda1dc, pass the new one there with 14 to 36 segments excused, and `leak-merged-segments` is still caught.

### Indexes that took over a minute

In seeds 50065525 and 50076674 the one indexer was never idle. It built a segment every 0.5 to 0.7 s, for three and for ten namespaces in turn, and a split merge has up to sixteen.
Each job held the memory through the read of its directories, the read of its rows and the upload. After over five seconds in the queue its marker had run out too,
and renewing it was a fourth round trip, so a long queue moved more slowly than a short one.

Now a merge reads its directories while it waits, within 16 MiB for all that wait, and saves its marker beside the read of its rows. With a queue and a bucket at 200 ms,
an indexer builds at least 27 segments in 12 s, where it built 17. Any change of timing gives a seed another course, so the fix was also switched on at 07dd2ce only from second 48,
when the queue had formed. Both seeds pass so, and with it on throughout, and still fail with it off.

Two other ideas were not built. Finer units of memory would not help, since a share is planned to fill 80% of its class. Putting purges first would not have helped these seeds, which
waited for all merging to end. It is still [open](../docs/known-issues.md), and enough merges can still keep one indexer busy for any length of time.

### Sweeps that waited for a place

Our first guess for seeds 50001563 and 50059161 was that a swept namespace was released too early. That does happen while clients want its place, but the next sweep returns to it.
The time went in waiting. Both nodes had two places, and so one more for sweeps.

In 50059161 a peer asked for a visit. Each waiting visit looked for a place once a second, and the node's own sweeps got there first every time, until the peer gave up after a minute.
In 50001563 namespaces were purged one at a time for 70 s, while two that nobody was using kept their places.

Visits now wait in order of arrival, and the least recently used namespace yields its place to them once it has been unused for 10 s. The staged test of 51 namespaces still missed
its deadline with that, so the first in the queue now looks every 100 ms. Each cause has a staged test that fails without its fix. The two seeds were not replayed with the fix, which gives them another course.

### Exact searches that are never answered

At 4c523c1 the 2,000 fixed seeds pass, every mark is reached, and all 72 planted bugs are caught. Of 100,008 fresh seeds, two fail, so the target of 100,000 without a failure was **missed**.

Both have indexers of 12 KiB, which left 39 and 65 tiny segments, a memory cache of one byte, a bucket at 100-200 ms, and `idle_release` of 2 s. An exact search without a filter then
makes one round trip after another, mostly for one or two blocks, and takes longer than the 7 and 10 s that its client had come to wait after two minutes of attempts.
The namespace is released while the search runs, and each attempt reads from the bucket again. No answer was wrong.

The scan's window of 64 MiB now runs on from one segment into the next, so 60 tiny segments take one round where they took 60. And a namespace is not idle while a search of it runs,
which costs each query two atomic additions. Both seeds still failed at 3135796, and pass with these changes.

At 71f10a5, 100,000 fresh seeds then passed in one run (`freshet-simulation --first 120000000 --seeds 100000`, divided among 32 machines).

## A process that was barred from joining
Seed 155025343 at `4cd0271` failed because a process gave up joining, which the harness never allowed. Two faults in a row had cut it off from its peers and failed its swaps of the roster, from its first
seconds until the 82nd. A real process exits after a minute of that, as it is meant to. The harness now starts it again, but only if such a fault is still in force. Any other failure to join still fails the seed.
At first any error was excused during that fault. Now only giving up after a whole minute is, then or if [long faults](#long-faults) took over half of the minute.

## Shares that are abandoned at the deadline
Seeds 155018195 at `4cd0271` and 300066191 at `951802e` fail alike. With an indexer of 12 KiB, a split merge that only saves queries some work runs for 90 s, and is still running at the purge deadline.
The check waits for it, and excuses the outputs that some head goes on to name. But the namespace changes owner, so no head names them, and they are deleted as orphans.

They hold only rows that are live. The check could not excuse them, because a patched row's old version has the same mark as its new one.
It now decodes the record around each mark (`versions.rs`), in every segment that it looks at. A segment that no head names is excused only if all its rows are live in that very version,
if merging then ends and leaves nothing behind, and if a head names it lately or later or it landed less than one deadline ago. The last is what the guarantees say of an object that was never part of a namespace.
A cached file of a segment that no head names must be of one with only live versions, where it used to be searched for dead marks.

Neither seed was run again, since they now take other courses. `aftermath/tests.rs` stages the case, and three near ones that must fail.

## Long faults
No random fault lasted over 12 s, and none came again on purpose, so no seed met a back-off or a probation at its longest. Now each seed that is a multiple of 20 goes on for 2 to 20 minutes
with one or two faults (`faults/long.rs`). Each lasts throughout, comes again after minutes, or comes and goes every few seconds. Beside the usual kinds, the bucket may refuse, delay or lose most requests,
or refuse one process all but the roster. Clients send a request every few seconds.

A minute after the last fault, the processes must agree on the roster, a node must be ready, and no log may be unindexed. Every node must then answer a read and a write of each namespace in use at the first attempt.
In half of those runs no request comes in that minute. It is not required that a node's probation has ended, or that merges have.

Such a seed took 2.6 s of CPU on a busy machine, where the mean of all 2,000 fixed seeds was 1.2 s. So the long faults add under a tenth. Of those 2,000, 1,062 have a lease and 938 none.

    cargo run -p freshet-simulation -- --long-faults --first 2000000 --seeds 500

Those 500 passed, as did the 100 among the fixed seeds. The first version left any number of writes in doubt, and the checker gave no verdict on seed 1002580. A namespace now gets four,
and further writes go to one whose history is not recorded. [One bug](bugs/crash_loop_sets_aside.md) of this kind was found and fixed, and only a staged story reaches it.

To see whether they can find such bugs, three fixes were taken out in turn, and the 100 fixed long seeds were run. On a busy machine, a run was cut off after seven minutes.

| Fix taken out | Outcome |
|---|---|
| [no_node_ready](bugs/no_node_ready.md): a process on probation is unready even with weight | Caught by seeds 120 and 1460: "no node is ready" |
| [set_aside_outlasts_fault](bugs/set_aside_outlasts_fault.md): every lost job counts, and each doubles the pause | Not caught at first. Simulated jobs take milliseconds, so crashes never met five in a row. With a new fault, in which indexers keep dying while their uploads hang, 3 of the first 54 seeds failed (520, 860 and 1100): "is not indexed" |
| [throttled_bucket](bugs/throttled_bucket.md): a process that survived its takeover counts all the same, and the first pause is five minutes | Not caught, here or in earlier runs, even with a fault that fails one kind of request for every process. Only its staged story reached it, until the phase below was added |

With the new fault and every fix in place, the 100 pass. It changed the draw of faults, so the two seeds of the first row now take other courses.

Setting a namespace aside takes five minutes of claims by one incarnation after another, and no fault evicted claimants more than once. And a node that finds its own claim in the head opens the namespace whatever was counted.
So seeds 110, 310 and so on end with 12 minutes in which markers hang, so that no takeover finishes, and every node is evicted every 10-25 s and once more at the end. No other seed's course changes.
With survivors counted again, all nine of the fixed seeds that were tried failed. With the fix, all ten pass, in 5-17 s of CPU each on a debug build. A first version refused seals or reads of the log instead.
One such seed took 69 s of CPU, and met the limit for a hang on a busy machine.

## What the large runs found after the new placement and containment
| Commit | Seeds | Failures |
|---|--:|---|
| `71f10a5`, before those | 100,000 | None |
| `4cd0271` | 17,650 | A process that was barred from joining, and abandoned shares |
| `ce399f6`, with the harness mended | 49,242 | Deleted rows on a follower's cache disk, after a claim beside it failed |
| `951802e` | 97,168 | Three in which lost merges were set aside for minutes, and abandoned shares |
| `4a17dae`, with those three mended | 100,032, from 400000000 | None. Abandoned shares are rare enough to be missed by such a run, and are not mended |
| `707c8d5`, with writes confirmed by the floor | 2,000, from 530000000 | None |
| `1c6e50c`, with stamps, spares and long faults | 4,000, from 531000000 | None |
| `f0e6a48` | 6,000, from 532000000 | One: [a first text index in far too many shares](bugs/shares_for_every_row.md) |
| `69a4e38`, with that mended | 56,000, from 540000000 | None |
| `3ac7efde`, with readers that wait for the floor, and checks of the head after a blind spot | 6,000, from 910000000 | None |
| `c0564387`, with the fixes to those and to memory | 14,000, from 920000000 | None |
| `9fc89dfd` | 6,000, from 930000000, and 16,000, from 940000000 | None |
| `59237c1a`, with probes that look ahead, and segments that are spared for queries | 8,000, from 950000000 | None |
| `d792df98` | 14,000, from 960000000 | None |
| `70ebca48`, with inquiries after a pause, detours, and the new rules for witnesses | 4,000, from 980000000 | None |
| `806dc3bd` | 6,000, from 990000000 | None |
| `a5ac34e6` | 2,000, from 1000000000 | None |

## Fresh seeds with sponsors

The first 9,000 seeds from 710000000 passed on the code of `2285420e`, in an optimised build. About a third of them have sponsors.
Earlier, seed 7340169 hung, which showed that a node kept proposing an evicted sponsor. That commit fixes it.

## When the seeds shift

New kinds of operation shifted the seeds, and about half of the planted bugs needed a new one. Hunting each on one thread, with 14 at once, found 94 of 95 in ten minutes.
`publish-overtaken-fold` survived several hundred seeds. It needs a deletion to take the head's lock between the publisher's two turns at it. Two staged scenarios
missed that, because a deletion takes the lock for other reasons first. A unit test of the publication's plan now catches it.

## Fresh seeds after bulk loads and notes of changes

One of a CI run's 200 fresh seeds failed, after 2,200 had passed. So one in a few thousand was bad, and each CI run had about one chance in ten of meeting one. Larger runs found five more bugs, and one mistake of the checker's.

| Build | Seeds | Failures |
|---|---|---|
| `02939273` | CI's | [An outage outlasts a change note](bugs/outage_outlasts_a_change_note.md) |
| The same | 4,000 from 1799590000000, and 3,000 with backups from 9000001799590000000 | [A move ends in an outage](bugs/move_ends_in_an_outage.md) |
| With the first mended | 3,000 from 1799600000000 | None |
| With both | 3,000 with backups, from 9000001799600000000 | [A copy of an undone deletion](bugs/copy_takes_undone_deletion.md), [a deposed owner's load](bugs/deposed_load_reports_damage.md), and [a floor before the recorded end](bugs/floor_before_recorded_end.md) |
| The same | 169 from 9000000000001000000 | The checker took a cell of row 0 for the start of its record |
| `902703e9`, optimised | 3,000 from 1799620010000, and 3,000 with backups from 9000001799620010000 | [An old freeze shows in an outage](bugs/old_freeze_shows_in_an_outage.md) |
| `5f3f0bf1`, with all those mended | 4,000 from 1799620013000, and 3,000 with backups from 9000001799620013000 | None |

Most of the six are where a newer feature meets an older rule that has a second home: a time limit that an outage must stop, twice, the record of a pause, the life of a namespace, and the check that damage is no successor's sweep.
A staged story found none of them. A seed costs about 2.9 s of CPU in a development build, and an optimised one saved only a fifth.
