# Shedding: placement that copes with skew

**Shedding for cores, which this page describes, has been replaced by [followers](spreading.md),** and shedding for cache space by [the controller](placement.md).

## The problem
Rendezvous hashing evens out the number of namespaces, and knows nothing of their traffic. A few busy ones can land on one node and
overload it while its peers idle.

## The design
Weights in the roster could be lowered instead, but they move a random share of a node's namespaces, busy or not, and each change is a swap of
the one object that everybody reads. The head already says who owns a namespace, so a move needs nobody's agreement but the receiver's.

Every 8 s a node whose searches keep more than `--shed-above` cores busy asks three peers for their load, and hands namespaces to the least busy
(`shedding.rs`). They stay there as *guests* while they are in use. Three rules prevent flapping: a move never
leaves the receiver busier than the giver; a node offers its room to one peer at a time; and a guest stays for at least a minute.

## Measured
`freshet bench skew` sends 8,000 queries a second to the 29 namespaces that placement put on one node of four, each with one search thread.
On an 8-core virtual machine:

| | Off (`--node-flags "--shed-above 1000"`) | On, first run | On, second run |
|---|--:|--:|--:|
| Refused in the first 30 s | 32% | 17% | 22% |
| Refused in the next 90 s | 26% | none | none |
| Query p99 in those 90 s | miss | 2.9 ms | 8.5 ms |
| Moves, first 30 s and next 90 s | 0, 0 | 24, 7 | 24, 5 |
| Most moves of one namespace, in each period | 0, 0 | 1, 1 | 1, 2 |
| Namespaces on each node at the end | 0, 29, 0, 0 | 7, 7, 7, 8 | 11, 6, 7, 5 |

![Query p99 of each second as the skew begins](plots/skew.svg)

It worked at its first trial. In the second run the refusals ended after 12 s, but for one second's worth at 19 s. A round has one receiver, which takes
half of the load and must then wait out the minute before it passes some on: those are the later moves. A move back and forth would need a minute
each way, so two minutes show that it settles, and not that it can never swing slowly.

## Where it does not help
- **One namespace too hot for a node** cannot be split. It can only be left the node to itself.
- **Load is time spent searching**, plus 20 µs a request. On 2-core machines with small namespaces and a costly network, searching was 0.1-0.3 of
  the 0.8-1.6 cores in use, far below the default of 0.7, so nothing was shed by nodes that were already refusing queries. Set `--shed-above` lower
  there. A limit learnt from a node's own refusals would be better, and is not built.
- **Memory and disk** were not considered at first. They are now: see [residency.md](residency.md#placement-by-bytes).
