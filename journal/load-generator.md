# The load generator

**The problem.** Every speed figure in this repository comes from `freshet bench`, so it has to be
hard to fool: by queueing that a closed loop hides, by data that is easier than real embeddings, by a
server that is fast because it is wrong. It also shares the machine with what it measures, so it has
to be cheap. Commands are in [benchmarks/README.md](../benchmarks/README.md).

## Rows are computed, not stored

A row is a function of (seed, namespace, id, version). The checker recomputes every row it is shown,
which costs 1.3 us at 128-d, and so verifies each distance and filter without holding 2.5 GB of
vectors. Queries ask for the `version` attribute. The alternative, guessing the version from the
distance, would have spared the server one attribute read; we kept the read, since real clients
fetch attributes and the error can then say exactly which version came back.

## Is the generated data as hard as real text?

256 topics on a ring; neighbours share most of their centre and most of a 24-dimensional subspace;
each row mixes in a second topic and full-rank noise; the topic in fashion drifts with the id.
Against 200,000 MiniLM embeddings of the US Code (128-d), with faiss IVF-Flat, 1,024 clusters and
1,000 held-out queries, both normalised:

| | local intrinsic dimension (MLE, 100 neighbours) | recall@10 at 5 probes | 10 | 20 | 40 | 80 |
|---|--:|--:|--:|--:|--:|--:|
| real | 20.6 | 0.735 | 0.840 | 0.911 | 0.955 | 0.981 |
| generated | 26.6 | 0.599 | 0.754 | 0.874 | 0.946 | 0.980 |

*The program behind this table was not kept, so the table cannot be reproduced from this repository.*

The first parameters tried were a little harder than the real set and level with it near recall
0.95, so they were kept untuned. Only this size and dimension were compared. At 768-d the local
dimension stays 24, which may be easier than a native 768-d model.

The headline's popularity follows size exactly (the n-th largest namespace is the n-th busiest).
Shuffling all but the first would send most queries to tiny namespaces and flatter the result.

## Checking without searching for an order

A general linearizability checker cannot keep up with 24,000 operations a second. Instead the
generator never has two writes to one row in flight, and never touches a row again after a write of
unknown outcome. A row's changes then have one order, and what a query may see is a short walk back
through them, stopping at the first one acknowledged before the query was sent. A refused write
uses up its version, so it is recognised if it ever appears.

- A short answer must lack no row that matched in every state it could have been in. That scans the
  namespace's attributes, but short answers come almost only from small namespaces.
- Freshness probes come in two forms. One filters on the batch's ids, which is exact by contract.
  The other is an ordinary unfiltered search next to a new vector, which exercises the usual path
  but is promised exact only while the row is unindexed; a miss counts as wrong only within 400 ms
  of sending the write. That bound is the checker's one assumption about the server.
- Recall is computed after the run, from the same history, leaving out rows that were being
  written during the query. Nothing competes with the cluster while it is measured.
- **Not checked here:** a batch in flight that is seen in part, two reads that disagree about a write
  in flight, and a stale full answer that merely lacks a new row (that shows only in probes and recall).

Unit tests plant each kind of wrong answer. An end-to-end test puts a relay in front of a real node
that blanks every list of deletes, and requires the benchmark to fail with `Resurfaced`.

## Cost and punctuality

Each thread has its own single-threaded runtime, Poisson schedule and connections; a request is one
`write` of prebuilt bytes. Tokio's timer ticks in milliseconds, which would be added to every
latency, so on Linux the schedule sleeps on a `timerfd`.

`freshet bench headline --urls STUB --rows 200000 --seconds 5 --query-rate R`, against a throwaway
server that refuses every query (so answers were not checked) and accepts every write, on a 32-core
machine with a load average near 27:

| queries/s, beside 4,100 batches/s | generator cores | lateness p50 / p99 |
|--:|--:|--:|
| 20,000 | 1.4 | 0.08 / 0.5 ms |
| 100,000 | 4.2 | 0.11 / 10 ms |

*The program behind this table was not kept, so the table cannot be reproduced from this repository.*

Against a real cluster, checking every answer (`freshet bench headline --rows 250000 --seconds 10`,
load average 57), 20,000 queries and 4,100 batches a second took 1.7 cores. Lateness was 0.14 ms at
p50 but 25 ms at p99: with no core to spare the generator waits like everything else, and says so.

The generator writes its own HTTP/1.1, on `httparse`. The tools and the tests use hyper's pooled client, which costs more:
`cargo run --release -p freshet-bench --example http_clients`, three alternations on each of two quiet virtual machines.

| Requests in flight | The generator's, CPU µs a request | hyper's |
|--:|--:|--:|
| 1 | 21-24 | 26-30 |
| 32 | 5.3-6.1 | 8.8-10.3 |
| 512 | 5.4-7.0 | 9.8-11.4 |

That is 1.7 times as much under load, though only a tenth of a core at the headline's rate. The 130 lines stay because the generator shares
its machine with the cluster, and because changing it would make new figures incomparable with the old.

HTTP/1.1 needs a connection for each request in flight, so these are bounded: 12,000 in all, and
2,000 queries and 4,000 writes for one namespace. Beyond that a request waits in the generator, on
the clock. In a long stall the cluster therefore holds fewer requests than a real crowd would send
it, and the rest are missed after 5 s as "not sent".

**A mistake.** At first the 10 s timeout ran from the time a request was due, waiting included. In the
first full-size run, on a starved machine, the queue for the hot namespace grew to 10 s, after which
each request was sent just in time to be abandoned: 0 of 240,325 writes succeeded, and the generator
would have kept it so whatever the server did. The timeout now starts at sending; latency still
starts when the request was due. The same run helped fill the disk, as each of four nodes took half of it
for its cache, so the nodes of a benchmark now share a fixed amount.

**Another.** Throughput was first counted by when requests were due. A three-second run at twice the
rate that a sweep had found then reported 203% of capacity kept, though answers were two seconds late
and many came after the run had ended. Throughput now counts only answers that came before the end.
