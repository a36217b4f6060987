# A query's cost outside its search

## The problem

At the reference load a query took 1.05-1.2 ms of the nodes' CPU, and over half of that was not searching. On ten-row namespaces, at the same 5,000 queries a second on each of four nodes, it still took 280-335 µs.

| For each query | Count | Share of the time |
|---|--:|--:|
| Writes to sockets; reads | 3.7; 3.5 | |
| Of those writes, roll calls and their replies | about 1.2 | |
| `epoll_wait`; `futex`; `sched_yield`, from contended locks | 1.8; 1.1; 0.5 | |
| Context switches, and waking threads | 1.6 | 14% |
| The rest of Linux | 10.8 calls in all | 19% |
| Allocations, without those of HTTP and the links | 44-51, of 16-18 KB | 8% |
| Copying and comparing | | 3% |
| All else, of which no function has 1% | | 56% |

The least that this design needs is 2.5 writes and 2.5 reads: the client's, and two more for the three queries in four that are forwarded. Here a write takes about 15 µs and a read 4.
With the search of about 25 µs, **the roofline is roughly 75-100 µs**. The flat rest looks like cache misses: the hottest functions are those that first touch a socket, a task or a free block.
The machine has no hardware counters to confirm that.

## What was built

The first two were [later removed](tail-latency.md#naps-and-delegating).

1. **A busy leader keeps the tasks.** Helpers used to finish a query after its search, so each connection, link and lock moved between cores. Now they only search, unless tasks pile up or one is about membership.
2. **It naps for 0.1 ms where it would listen.** Then neither a peer nor a helper pays for waking it. This is what makes the first change possible without a wake-up for each reply.
3. **Roll calls are held back** for 0.4 ms for each further request that shared the last, up to 1 ms. A fixed spacing would limit a lone client to 1,000 queries a second.
   The timers for this are the network threads' own. Which calls count for a ticket has not changed.
4. **Writes share readings of a peer's clock,** one every 4 ms for each peer. Each forwarded write had sent its own ping. This was not timed by itself.
5. **A query's vector of numbers is read once,** where it was read three times. This was not timed either, and the headline sends base64.

## Figures

`freshet bench headline --rows 600000 --largest 100000 --write-rate 0`, for 4 s, without link-time optimisation. The machine was overloaded by other work, so read only the CPU and the counts. Each row is one run.

| | CPU a query, µs | System calls | Switches | p50; p99, ms |
|---|--:|--:|--:|---|
| As before | 518 | 9.7 | 2.1 | 4.5; 26 |
| Held roll calls | 526 | 8.9 | 1.9 | 5.0; 17 |
| And naps | 493 | 9.9 | 2.0 | 2.9; 11 |
| And the leader keeps up to 12 waiting tasks | **368** | 8.5 | 1.9 | 5.1; 13 |
| Up to 48 | 366 | 7.9 | 1.6 | 9.5; 21 |
| Up to 48, with naps of 0.25 ms | 380 | 7.8 | 1.6 | 10; 21 |
| Up to 12, and two searches may wait for each running one | 392 | 8.3 | 1.8 | 5.5; 14 |
| Tokio's threads, with held roll calls (`2e0e7984`) | 457 | 7.3 | 1.3 | 8.2; 27 |

Later, with the machine twice as loaded, the fourth row took 458 and 484 µs. So rows that were not run together can differ by a quarter for no reason, and the fourth and seventh were run apart from the others.

The whole headline, for 8 s on a quiet machine with 32 cores and release builds. It was nearly full, and the p99 followed the indexers' merges.

| | Nodes' cores | p50, ms | p99, ms |
|---|---|---|---|
| As before | 21.8; 21.2 | 5.3; 463 | 94; 2,327 |
| Naps and held roll calls only | 22.1 | 12.5 | 500 |
| **The leader keeps up to 6, which was kept** | 19.0 | 3.4 | 17 |
| Up to 12 | 21.5; 20.0; 22.4 | 18; 4.5; 7.4 | 217; 32; 78 |
| Up to 24 | 18.6 | 5.2 | 15 |
| Up to 12, with roll calls not held | 21.2 | 4.5 | 38 |
| Up to 12, with `--lease 1s` | 23.0 | 21 | 950 |
| Tokio's threads | 20.2; 21.7 | 4.6; 10.8 | 16; 44 |

**On the headline, the gain is within the noise:** 20.3 cores on average, against 21.5 before and 21.0 on Tokio.

## Our threads or Tokio's

Ours were to stay only if they saved a tenth. As they stood, they saved nothing. Now they save a fifth on small namespaces, and a tenth is not shown on the headline.
They stay, since the build on Tokio was a lower bound: it had no priority for membership, no count of unread requests and no watch for hang-ups, all of which [overload](overload.md) or safety needs.

## Sponsors

**CPU within 5% of a lease is not shown.** On the 600,000 rows, a query took 409 µs with `--lease 1s`, and 458 and 484 with sponsors in the runs before it. On the headline the lease's one run was the dearer.
Sponsors now add about 0.35 writes to sockets for each query, to 2.37. Latencies were too noisy to compare within a millisecond. On a node with about 1,000 queries a second, few share a roll call, so little is gained there.

Reads of the roster and its floor, each second, by real processes with three sponsors each. 256 would have needed more memory than was free. This build still read the roster for writes.

| Nodes | Idle | 500 queries a second | 4,000 | 200 writes |
|--:|--:|--:|--:|--:|
| 4 | 26 | 27 | 27 | 713 |
| 64 | 424 | 423 | 425 | 828 |

One node of four got 2,000 queries a second for its own namespaces, while a sponsor failed for 3 s. A slow one ran for 30 ms in each 180. No query failed.

| The sponsor is | Sound | Slow | Paused | Killed |
|---|--:|--:|--:|--:|
| The worst second's p99, ms | 10.3 | 8.8; 10.6 | 7.6; 8.6 | 7.5 |

## Wrong guesses, and what failed

- **That roll calls were the large cost.** Holding them removes messages, but by itself moved no CPU that could be seen. Nor did naps. Keeping a task's state on one core did.
- **That the allocator could be made warm.** mimalloc hands out a page's other blocks before the one just freed. A stack of freed blocks for each network thread saved 0, 3, 13 and -6% in four pairs of runs.
  That does not pay for 100 lines of unsafe code, so it was left out. It may deserve a quiet machine.
- **Large pings to one peer only, while all pass.** They are seven eighths of the idle traffic, and this took three nodes from 64 to 36 KB a second. But a node that drops large packets was then not withdrawn when its scenario expects, so it was dropped.
  That build also failed `two_nodes_that_won_a_split_keep_each_other_as_sponsors` under seed 6: the two were not paired within 30 s. **The cause was not found.** Without the change they paired within 3 s under 48 seeds, but seeds had shifted, so a rare fault may remain.

## What is left

A query on a tiny namespace is still about three times the roofline. One leader is nearly full at 5,000 queries a second, so the next step is several, each with its own sockets.
With no queries, 4,000 writes a second took 3.1 cores: half on the network threads, and two fifths on Tokio's, which made 1,650 requests a second to the bucket.
