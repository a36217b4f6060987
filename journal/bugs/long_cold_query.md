# An idle node never answered a query that needed over 12 seconds of reading

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_idle_node_answers_a_query_whose_reads_take_twenty_seconds` in `testing/simulation/tests/scenarios/links.rs`

## How it showed

A node had 16 MiB of cache and no disk, the bucket took 20 to 100 ms, and the machine was heavily loaded. One search of 5.4 million rows of 33 dimensions took 3 to 4 s, and its second page 7 s.
Its sixth page, twice, and a request of eight searches got a 503 after 12 s.

## Cause

The limit is old. But a search now reads [the codes of every matching row](starting_effort.md), and a page took up to five searches. The router could not tell an owner that was advancing from one that hung.

## Fix

A query counts its *steps*: each round of reads that it begins, and each search that it ends. From a second before it is overdue, its router [asks for that count](../../crates/server/src/routing/overtime.rs) every second.
It gives up on time if there has been no step, the attempt is under 6 s old, or the bucket is unreachable. Otherwise it waits while there is a step every 45 s, for five minutes at most. A page now takes [one search](paging.md).

One warm search that computes for 12 s takes no step, and is still cut off. The official SDKs give up after 60 s unless they are told otherwise.

## Cost

A query that advances [is held for longer than was promised](long_queries_are_held.md). One whose reads only trickle can wait 58 s for its 503. Peers have one more message, and each query takes a lock twice.

## Attempts to break it

At first a step had 25 s. In the test, the first query after the link has slowed takes 36 to 37 s for reads that need 20, most likely because they are taken to hang and are sent again. So it was cut off under three seeds in ten.

Its author sent 8 or 16 `kNN` searches in one request to real processes with 8 MiB of cache, on a bucket of 300 to 400 ms. Four were answered, after 28 to 55 s, through the owner and through another node.
Two got a 503 that spoke of freshness, soon after the rows were loaded, and the next request succeeded. Each had run for longer than `--grace`, so most likely a merge's inputs had been collected under it.
A query that long can fail once for each merge, unless `--grace` is raised. It now gets a new proof after its deadline, and so says that it outlasted its snapshot.
So does a query that is started again on a slower lane, which was found by reading. Neither of those two changes has a test.

Someone else staged stalls in the simulation, and found [three mistakes in the overtime](overtime_misjudged.md). On real processes, a node that got SIGTERM during a query of minutes ended in good order after 115 s, and cut that query off.
Meanwhile another node took a write to its namespace. A namespace that was deleted under such a query lost its segments after 5.7 s, with a `--grace` of 5 s, and the query got a 503 a second later.
By reading, a query's reads put nothing on the cache disk, and its memory stays charged to its key.

In [the search for deadly requests](../deadly-requests.md), 200 cold requests of 16 scans each took a node of 1 GiB to 0.36 GiB. Once their clients had gone, it was idle and held nothing for them.
