# Late owners: joint questions and a budget of probes

## The problem

A follower whose question was 40 ms old probed the bucket, with about 70 reads every 90 ms for each namespace. In an overload all owners are late. On six nodes of one core, at three times their capacity,
those reads took 41% of the CPU, and the cluster answered a third of what it could.

A prototype had tried three small changes. Probing only after 2 s held, but took the worst second's p99 after a pause from 1.7 to 5 s. Ten probes a second for each node collapsed in one run of two, and so did waiting for 250 ms of silence.

## What was built

1. **One question for each pair of nodes.** The owner leaves out any namespace that is not ready within 5 ms of the first, and that is asked about alone. Waiting for all would let one deletion hold up every namespace of the pair.
2. **Late is not silent.** The 40 ms count from the owner's last answer to any question. Answers to other calls put a probe off too, up to 300 ms: an owner that is cut off from the bucket answers pings for ever.
3. **A budget:** 12 probes a second for each thread, and none while searches wait 5 ms. A probe that nobody waits for any more is not made. Turns are taken in order, since drawing them at random would leave some namespaces waiting for many rounds.
4. Probes of one namespace are 100 ms apart. At 90 they could just pass 1,000 reads a second.

None of this changes what proves an answer fresh. The model gained one rule: being left out of an answer proves nothing.

## Figures

In the simulation, one node follows 12 namespaces of one owner and gets 500 queries a second:

| The owner is | Questions a second | Reads of the log a second | Longest query |
|---|--:|--:|--:|
| prompt | 360 | 0 | |
| 150 ms late | 100 | 0 | |
| paused, and never replaced | | 800, where 12 full paces would make about 8,900 | 1.3 s |

So the price is that many namespaces of a silent owner answer more slowly than one does. A lone query on a follower also makes nine more allocations, and sends 85 bytes between peers where it sent 120.

On real processes, set up as in [overload](overload.md), with one run each. This had the joint questions and the budget, which were not measured apart:

| | Before | After |
|---|--:|--:|
| Twice the capacity: answered a second | 3,471 | 4,823 |
| and reads of the log in 12 s | 15,065 | 742 |
| Five times: reads of the log | 154,423 | 13,936 |
| One node of three paused at 70%: reads of the log | 22,973 | 3,167 |
| and queries refused | 4,649 | 830 |

We expected this to end the collapse. It did not: at five times capacity a sound node was still evicted, for [another reason](overload.md).
