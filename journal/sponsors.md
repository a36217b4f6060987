# Sponsors: a fresh answer in one hop, trusting no clock

## The problem

Without a lease, every query waited for a read of the roster: a median of 156 ms and a p99 of 197-332 ms, where the main job allows 150. A lease removes the wait, but one frozen machine then gives stale answers.
No design is fast, free of clocks, *and* able to recover from the loss of every machine: whoever can let a node answer must be reached, or be known dead, before it is replaced.
Sponsors give up the third only when a node vanishes together with a quorum of them. [The module](../crates/cluster/src/freshness/mod.rs) has the rules, and [the models](../model/README.md) check them.

A prototype gave these figures, with four nodes and 2,000 queries a second on six shared cores:

| | Reading the roster | `--lease 1s` | Sponsors |
|---|--:|--:|--:|
| p50, ms | 156 | 1.3-1.4 | 2.4-3.5 |
| p99, ms | 197 | 5-6 | 8-22 |
| Nodes' CPU for a query, µs | 1,230-1,360 | 1,220 | 1,320 |

By itself, searching while the proof is on its way took the p99 on 480,000 rows from 332 to 197 ms, since [2.2% of queries had waited twice](bugs/second_proof.md). Sponsors took it on to 14.

## How many

The chance that some node stays unfenced, if nodes vanish at random and leave no evidence:

| Vanished | 1 of 2 | **2 of 3** | 3 of 4 |
|---|--:|--:|--:|
| Two of 4; 12; 200 | 100%; 37%; 2% | 0 | 0 |
| A third of 12; 200 | 99%; 100% | 48%; 100% | 9%; 100% |
| Late roll calls, if each sponsor is late for 1% | 0.01% | 0.03% | 0.06% |

Two of two would need no quorums, but one slow peer would send two nodes to the bucket. Placement matters more than number: with one sponsor in each of three zones, losing a zone blocks nothing.

## Decisions

- **One state machine, under the process's one lock.** The proof, its clearance and the count of blind spots were three lock-free cells, and the prototype added four locks whose order mattered. Each forwarded query took the main lock already.
- **A ticket is drawn when the request comes, not after the state is read.** The old rule was "read, then prove". But if the node had not been replaced at some moment after the request came, then any later state of its own has every earlier write, and only committed ones.
  So one ticket serves through an opening and a restart. A second look, which asks whether missing segments were collected, needs a new one.
- **Tickets are numbers, not times.** A call stands for the tickets drawn before it, even if the clock stands still.
- **No timer paces roll calls.** The prototype slept for 1 ms between calls, and gave each waiting query a timer. Tokio rounds a sleep up to the next millisecond, and it ends on another thread.
  Now one roll call is open at a time. It begins with a ticket that comes 1 ms after the last call, or else when a finished search has nothing else to wait for. One timer of 10 ms serves all who wait. A busy node [later came to hold calls back](query-overhead.md).
- **A stopping sponsor needs no new field.** It has given up its weight already, and nodes avoid sponsors without weight.
- **A write still reads the roster.** A roll call would let a wrong fence and one lost seal lose it. So reads of the roster do grow with writes, [up to a bound](bugs/writes_use_up_the_rosters_key.md). [Two keys for each slot](two-keys.md) later ended that.

Not built: a router that is a sponsor could send its yes along with the query. That would save up to half of the calls on four nodes, and next to none on many.

## Measured so far

The target is a median within 1 ms of `--lease 1s`, and CPU within 5%. **It is not shown to be met, and the CPU is probably over.**
These runs had four nodes, 2,000 queries a second for 8 s and no writes, on 32 cores whose load average was 70-150. So the latencies are mostly the host's. The CPU includes the sponsors'.

| In order | p50; p99, ms | CPU for a query, µs | On followers | Calls to sponsors a second |
|---|---|--:|--:|--:|
| `--lease 1s` | 11.5; 49 | 1,487 | 15% | |
| Sponsors | 13.1; 35 | 1,579 | 3% | 1,880 |
| Sponsors, paced by a timer of 1 ms | 9.1; 36 | 1,757 | 32% | 2,174 |
| `--lease 1s` | 7.1; 24 | 1,346 | 26% | |
| Sponsors | 9.0; 30 | 1,757 | 35% | 2,250 |

Each of these made 30 reads of the roster a second, as six idle processes do. A sixth, paced by the timer, was starved: it missed 850 queries, had a median of 56 ms and made 106 reads.
With writes, at a load average near 170, five of seven runs missed queries, one of them under the lease.
The floor's fixed reads came later, and so did the priority of roll calls on the network threads.
The two ways of pacing could not be told apart. The share on followers varied, and each such query also costs a question. Repeat this on a quiet machine before tuning.

## What failed

- **One read of the roster for each new waiter, with no repeats.** We took the read every 10 ms for waste. It was a hedge: the quickest of several overlapping pairs of reads comes well before one pair does.
  Four scenarios failed, three of them under most seeds. So the repeats stay, spaced by the size of the cluster. One of the four, a purge under steady overwrites, did not end in 120 s.
  That was probably no starvation. Holding the test's upload for 5.5 s in place of 4 s fails it in the same way: a fold times out, and its next attempt takes in later writes, whose receipts hold ids.
  The purge then waits for those to expire, as the guide says, and ends after 306-310 s. Slower overwrites alone left it at 6-13 s.
- **Recording every fact at once.** In a split network, each eviction and return cost a swap for every sponsor's strike, the node's end and every node's new choice: 45-65 swaps, where two scenarios allow 40.
  Strikes now wait 1.5 s, by when a live node has recorded its own end. Sponsors that work are kept until nobody has joined for 4 s.
- **Never reading the roster's floor.** A roll call needs no clearance, so a lost floor was never replaced, though new sponsors rely on it. It is now read at a fixed rate.
- **Leaving as soon as the roster names a replacement.** The node counts that only after raising the floor, two round trips later, and its queries read the roster meanwhile.
- **Searching first in an outage.** A cold query then waited for its blocks before it was refused. It is now refused first.
