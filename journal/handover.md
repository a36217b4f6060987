# Handover, failover and outages under load

## The design
A release followed by a cold open would stall a busy namespace for half a second and then serve it from an empty cache. So in a
[handover](../crates/ownership/src/controller/handover.rs) the successor first warms its cache. The owner then pauses writes and seals its own
log while the successor loads the final state. Only then does the owner stop answering, and one swap of the head is both its release and the
successor's claim. Queries are held for that one round trip, and writes for three or four.

For a failover nobody can prepare, so the next-ranked node keeps the large segments of busy namespaces warm all the time.

All figures are from 8-core virtual machines that also ran the emulator and the generator, on the headline's data:

    freshet bench handover --query-rate 5000 --write-rate 1000 --warm-up 20 --node-flags "--cache-memory 6GiB"

## Stale routes cost more than the handover
At 3,000 queries a second a rolling restart had a p99 of 162 ms, though each namespace is held for only 0.3 s of 34. Routers remember who answered
last, and an old owner remembers its successor for just 10 s. After that it read the head to find out, so every router paid a round trip for
every rarely used namespace that had moved.

Remembering successors for longer would need memory for each and care about cycles. Instead an attempt now says whether it rests only on the
router's memory. If so, a node that does not hold the namespace says so at once, and the router goes to the preferred node (e18d021).

| 3,000 queries a second; p99 / p99.9 ms | Before | After |
|---|---|---|
| Join | 54 / 729 | 12 / 99 |
| Rolling restart | 162 / 332 | 145 / 240 |

## Warming was the cliff
That was not the main cause in a rolling restart. A node runs 128 handovers at once, and opening a small namespace reads it whole, with a
query's urgency and outside the cache's budget for warming. Checksums and copies then took every core. Now a successor opens 32 MiB at a time (7ca19a7).

| 5,000 queries a second | Unpaced | **Paced** |
|---|---|---|
| Rolling restart, query p99 ms | 254, 524, 291 | 123, 98, 80, 78 |
| Its length | 35 s | 38-42 s |
| Graceful stop, query p99 ms | 86 | 24, 15 |
| Time to stop | 3.4 s | 4.1-4.3 s |

Fewer handovers at once would also have spread the work, but a node with thousands of tiny namespaces would then not drain in its minute.
No request failed in any of these runs. Writes wait longer: their p99 over a rolling restart is 600-740 ms, against 245 ms in calm.

## Holding requests through an outage
Requests were held for 10 s (writes 25 s) in the hope that the bucket would return. In a 30 s outage at only 3,000 queries a second, that is 30,000
open connections. The generator stops at 12,000, as a client's pool would, and 69,059 requests timed out unsent. Now a node that has heard nothing from the
bucket for 3 s refuses at once (e18d021). At 5,000 a second that still left 19,074, because those already waiting went on waiting; now they are let go too (40d187e).

| `freshet bench outage` | Timed out | Full service after |
|---|--:|--:|
| Holding; 3,000 a second | 69,059 | 3.19 s |
| Refusing newcomers; 3,000 and 5,000 | 0 and 19,074 | 0.14 and 0.55 s |
| **Refusing all; 5,000** | 0 | 0.13 s |

The price is that an outage of 3 to 10 s, which clients would have seen only as slowness, now gives them 503s to retry.

## What did not get fixed: a successor with no room
The first runs failed badly: 10 s without an answer, and a sixth of all queries refused. I looked for the fault in the takeover, and it was the
cache. On a 32 GB machine each node had 2 GiB of memory and 1 GiB of disk, too little for its own namespaces, the inherited ones and the output of a merge.
Warming never finishes then, each query needs the bucket, and the bound on pinned blocks lets only some hundreds a second through. The same
run on the last code still refuses a quarter of its queries. With 6 GiB none is refused. A node needs room for its share *and* for the busiest
namespace that it is standby for; nothing checks this, and placement does not consider it.

One early kill with 6 GiB also refused 428 queries. It came 8 s after the load began, with three times the usual reads of the bucket, so probably the standby had not yet
warmed a newly merged segment. That window, between a publish and the standby's warming, is still there.
