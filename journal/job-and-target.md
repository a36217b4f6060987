# The job and the target

## The job

Answer a filtered top-k query on a warm namespace, reflecting every acknowledged write, while that namespace and
others ingest. The reference user is a legal research platform: a lawyer uploads a contract, searches a second
later, and must find it.

| | Reference load | Stand-in that we measure |
|---|---|---|
| Namespaces | 60,000, mostly idle | 1,000 heavy-tailed ones under load; 60,000 small ones for idleness |
| Vectors | 8 billion of 768 dimensions | 5 million of 128, and a quarter of that at 768 |
| Queries | 20,000 a second, p99 under 150 ms | the same rate, Zipf over namespaces, every class of filter |
| Writes | 4,000 batches a second on one namespace | the same, on the namespace that is also largest and busiest |
| Bucket | 100-200 ms a round trip | the emulator, with that delay |

## The number

**Query p99 at a fixed offered load**, and after that queries a second for each core. It is easy to flatter, so:

- Load is offered open-loop, and latency runs from the time a query was due. A closed loop would slow down with the
  server and hide the very stalls that a p99 is meant to show.
- Refusals, errors and timeouts are misses. Otherwise shedding the slow queries would improve the figure.
- Every answer is checked, and recall is sampled under the same load. Otherwise probing less would improve it.
- The accepted write rate is stated beside it. Otherwise refusing writes would improve it.
- The hot namespace is reported apart, since it is the one with a tail to scan and merges to survive.

## What follows from it

One round trip to the bucket has a p99 of 199 ms, which already misses the target. So the target decides the design
before any code is tuned:

| If we did this | A warm query would take | So |
|---|---|---|
| Ask the bucket whether anything changed, as turbopuffer does | one round trip | one owner for each namespace, under a lease ([freshness](freshness.md)) |
| Make a write visible by indexing it | several round trips before it can be found | scan an exact tail ([hiding rows](hiding-rows.md)) |
| Load a new segment when a query first needs it | two round trips, once a second | load it before publishing ([publishing](publishing.md)) |
| Let the tail grow while indexers lag | as long as the tail is | refuse writes past a limit |

Idle namespaces decide the rest. With 60,000 of them, anything periodic for each (a lease, a poll, a sweep of all
heads) costs more than the storage does. Nothing in Freshet runs for a namespace that nobody uses.
