# Searching beside a follower's question

## The problem
An owner searches while its roll call is on its way. A follower asked the owner first, and only then searched, so its queries took the sum of the two.
[On twenty machines](where-time-goes.md) that question took 16-49 ms in the busiest namespaces, which are the ones that followers serve, and the ones that set the p99.

## The design
The follower notes how far its state has come, searches that state, and asks meanwhile. If the answer shows no more than it had, the result stands. Otherwise it is dropped, and the query goes on as it always did.

**No rule changes.** In [the model](../model/replicas.pml) a follower has its state before the query comes, and answers from it at once if the owner has applied no more. When the search runs is not part of that.

A search is wasted if the owner applies an entry between the follower's last news and the question. A busy namespace has an entry every 45 ms, so questions of 2 ms should waste about one search in twenty, and those of 40 ms nearly all.
Slow questions mean busy nodes, where waste does the most harm. So a follower keeps [a score](../crates/namespace/src/follower/head_start.rs), and waits first while over one query in six was behind. It needs no trial to come back, since every query shows whether it was behind.
Nor does it begin early if it has heard of an entry that it has yet to apply.

## Figures
Two nodes shared six cores of a busy Xeon, without link-time optimisation. A namespace of 250,000 rows was pinned to both, and took 300 batches a second. A probe sent it queries through either node, so half of them were a follower's.
The variants took turns every 0.3 s, in one run.

| | Probes | p50; p90; p99, ms | CPU of the nodes |
|---|--:|--:|--:|
| Asks, and then searches | 1,722 | 2.69; 4.08; 6.10 | 1 |
| **Both at once** | 1,795 | **2.37; 3.41; 5.81** | 1.008 ± 0.007 |

So a follower's query gains about 0.65 ms there. The most that it can gain is the shorter of its search and its question. It was not timed on a real network.
Followers get queries only if they share the load, are in the router's zone, or the owner is busy. In two runs without any of that, nothing could be seen.

## Options that lost
| Option | Why |
|---|---|
| Poll the search once, and not again until the answer has come | It spares a wake-up, and is what the figures were taken with. But a search may be in line for [a shared scan's](../crates/namespace/src/replica/shared_scan.rs) permit. It would be given that while nobody polls it, and hold up the others for as long as its question took. Found by reading |
| The follower calls the owner's sponsors itself, beside its question | Not built, and not modelled. It saves one round trip. But the owner's one roll call serves all its followers, where each would now send four more messages for each owner. It would also have to learn which sponsors the owner counts at that moment |
| Search only the new entries again | A score or a count depends on every row. [Probes](../crates/namespace/src/follower/doubt.rs) do something like it, and it is far more code than a second search |
| Let questions overlap, so that a query does not wait for the last to end | Not built. It saves up to half a round, and sends more messages just when nodes are slow |
