# Missed targets and unexplained failures, up to `78d26876`

These are the figures behind [the known issues](../docs/known-issues.md), as they stood at that commit. Most were
measured on [earlier builds](scorecard.md) with a lease, unless they concern sponsors. Later pages of the journal may
have newer ones, as [the later timings](timings.md) do for the main job.

## Recall

- The measured recall is a sample's mean. Until there are a few hundred audits it can be 0.02 from the truth.
- A search's cost [grows in proportion](../docs/search.md#what-a-search-costs) to the rows that match. If very
  many are exact copies of the nearest, it can take over twice as long as `kNN`.

## Failures and restarts

- A deleted state is kept for its [retention](../docs/api/undo.md#retention) and a sixteenth, from when the deletion was
  sent to the bucket. If saving that takes longer than the sixteenth, a state that a follower showed meanwhile is lost
  that much early.
- The 503 that names `freshet fence` comes only after 10 s for a read and 25 s for a write. `freshet status` and the
  alert show the cause sooner.
- When all nodes restart under full load, they take 5-6 s to be ready, and p99 is 0.7-0.9 s for the first second. It
  then stayed under 20 ms in two runs, and at up to 0.3 s in one on an overloaded host.
- When they restart with emptied disks, no query fails, but p99 starts at 3-5 s. Queries are refused on arrival only
  once one has waited in vain. It stayed under 50 ms after 6 s and 14 s, and was still 1 s after 18 s on the overloaded
  host.
- In the first seconds after a bulk load, the headline's worst second has a p99 of 0.3-0.5 s, against 0.1-0.5 in the
  first version. An earlier build refused about 2,000 queries there.
- A rolling restart at full load on six machines refuses nothing, but in 4 of its 100 seconds the hot namespace's p99
  was 50-77 ms, against a target of 50. In the scorecard, on one shared machine, the worst second had 22 and 67 ms in
  two runs.
- A namespace's merges start again when it changes owner.
- Warming a namespace over a link of 20 MB/s carries 1.18-1.34 times its bytes, against a target of 1.2, and the queries
  that wait over ten seconds for it get a 503.
- While the last merges of a bulk load are written to the cache disk at 400 MB/s, queries whose rows are on that disk
  have a p99 of 30-100 ms, against 7-10 afterwards.
- A node with a full or slow cache disk, or too little CPU, stays ready and keeps its namespaces. One whose link is
  merely narrow tries again after 30 s and after 5 minutes.
- On a machine with four times more runnable threads than cores, indexers, which lower their own priority, were evicted
  again and again.
- A copy of a namespace starts again if its destination's node stops, and has no report of its progress.
- While nodes without `format-6` remain, do not delete the source of an unfinished copy. If the source then moves to
  such a node and the destination's node fails, the copy cannot be finished.
- In an upgraded cluster, about a million deleted names in a row [fail the list call](bugs/listing_takes_too_long.md)
  until `format-6` is on, and its oldest node has gone through them once.
- If a namespace changes owner within a moment of its creation, `as_of` can refuse the time of its first write as too
  early. Seed 9000000000000100742 of the simulation shows that.
- A backup can hold a write of unknown outcome that the cluster never shows, if the store then damages that write's only
  copy. The simulation takes that for a failure, as in seed 9000000000000100630.
- The census and sweeps list every log entry that a retention keeps, which for a busy namespace is four million keys a
  day.

## Tenants that harm each other

- Memory is charged by estimates. Open namespaces and the blocks of cold queries are not charged to a key. A node that
  runs short gives up followers and idle namespaces, and then stops all its long queries.
- Metering [may cost more](tenants.md#what-it-costs) than its target of 3% of the headline's CPU: noisy runs gave 3-5%,
  and a profile under 1.5%.
- One step of some work cannot be interrupted: sorting a list of a million values, or freeing a gigabyte.
- A key that keeps twice as many namespaces as there are cores busy with long queries can get 429s for its other
  namespaces.
- The network threads are not shared fairly while they read large bodies. On an overloaded machine, a flood of those
  delays other keys' queries by hundreds of milliseconds.
- Under TLS, a new connection waits behind a flood of connections that begin a handshake, for a second or more. Those
  that a tenant already has are not affected.
- A flood of small writes, connections with a key or cold queries [takes another key's p99](surges-and-stalls.md#floods)
  from 4 ms to 10, 17 or 72, against a target of twice.
- A surge of writes to one namespace triples the p99 of the others on its node.
- A namespace is set aside only after nodes have died opening it for five minutes, and each later try can kill one more.

## Keyword search

- At the median, keyword queries of several words are [1.2-2 times slower than tantivy's](text-index.md#speed-and-size),
  and phrases 1.5-2.7 times. A filter adds 0.02 ms to the shortest queries.
- For about a minute after a bulk load, [5,000 hybrid queries a second](text-index.md#under-load) have a p99 of 56-319
  ms, against a target of 50.
- Two first keyword queries in 16 to a cold million rows took as long as five round trips, against a target of four. The
  cause is not known.
- Patterns, groups, `limit.per`, sort keys, highlights and nullable vectors are not in the fault run. Dropped
  attributes, edits of arrays, and vectors that are patched, dropped or added later, are not in the simulation either.
- After a text option is changed, keyword queries are up to 0.3 s slower until the index is rebuilt, or get a 409 while
  over 100,000 rows lack it. A write's filter analyses them all.
- A pattern with few fixed characters and few matches reads most rows, at 1-2 µs each. So does any pattern in a segment
  that was written before its option was on.
- A score that reads an `Attribute`, `group_by` and an aggregate's expression read their attributes for every matching
  row. Unless it only counts by one attribute, each takes eight bytes a row in memory, beside its texts.
- Eight distinct phrases that overlap in a text can cost `ContainsNear` up to 256 steps for each occurrence.
- A row that lacks a nullable vector takes as much space as one that has it, once any row of its segment does.
- Text is analysed twice: by its owner, and by the fold. A merge that is split widely, or has an input without today's
  index, analyses it again.

## Speed and cost

- The main job [misses its targets](../docs/performance.md#targets) for cores, and 32 cores
  [do not carry](tail-latency.md#what-is-left) 30,000 queries a second.
- A node with neither [sponsors](../docs/operating/failures.md#sponsors) nor a lease waits for the bucket in every
  query.
- A 768-d query whose rows are on disk makes about 35 reads, of 160 KB in all.
  [On an overloaded machine](beyond-memory.md#a-second-pass) it took 1.55-2.0 ms of CPU with ingestion, against a target of 1.5, with a p99 of
  19-23 ms. Through bursts of writes an earlier build took 2 ms, and single seconds had a p99 of 90 ms.
- A query on a ten-row namespace takes [about 290 µs of CPU](query-overhead.md) on four nodes with sponsors, on a busy
  machine, against a target of 100.
- The first touch of a huge page can [stall a network thread](headline-gap.md#huge-pages-kept) for up to 38 ms, on a
  node whose cache has 2 GiB or more, or would by default.
- Deleting an idle namespace takes five round trips to the bucket, and so does creating one under a name that was
  deleted. Without sponsors, every write takes one more.
- Each segment of a [spread namespace](../docs/operating/replicas.md#a-namespace-that-outgrows-a-node) is cached by one
  node. When that is lost, every query reads the bucket until another has the segment. Its measured recall is that of
  the owner's part, and a write's filter is evaluated by the owner alone. A query goes to all its holders, so one that
  killed its process could kill more than two nodes.
- A [query across namespaces](../docs/api/across-namespaces.md) is answered by owners alone. Followers take none of its
  load, and it waits out a takeover that they would hide. It goes to all its owners at once, so one that killed its
  process could kill more than two nodes. Over 50 cold namespaces of 130,000 rows it took
  [3 s](partial-answers.md#figures), against a target of four round trips.
- A node served only about 300 queries a second whose rows come from the bucket. Each made about 45 requests.
- The first query to an idle namespace takes about 600 ms for 130,000 rows, and 750-830 ms for a million. Both are over
  their targets. [A visit](idle-visits.md) of eleven hybrid queries has one or two that take more than a round trip.
- The list call gives at most about 600 names a second in pages of 1,000. Only `limit` is faster.
- Idle namespaces that are open or cached still take [a little CPU](many-namespaces.md#open-namespaces), and a burst of
  openings can take a node to twice `--max-open-namespaces`.
- Scattered overwrites upload 11.6 bytes for each byte of log in [a model](purging.md) of 10 million rows, against a
  target of 11.
- One namespace [has not been shown](../docs/operating/sizing.md#bulk-loads) to take the target of 60,000 rows a second
  with text, and cannot under the default `--backlog-limit`.
- A phrase takes [twice as long](text-index.md#speed-and-size) as in tantivy at the median.
- Replicas take 25-40 s to spread. Under skewed traffic, more than 16 small nodes add nothing.
- In an overload's first 2 s, [many answers are late](surges-and-stalls.md) at five times capacity, and a fifth of the
  refusals take over 50 ms. Just beyond capacity, more do.
- When a node fails at 70% of capacity, other namespaces' p99
  [rises from 7 ms to 30-50](standby-copies.md#a-failure-at-70) for two seconds. In a rolling restart of such nodes, one
  second in twelve is over 50 ms.
- A namespace that is spread over several nodes has no [standby copies](../docs/operating/caches.md#standby-copies).
- The [reference deployment](../docs/operating/sizing.md) costs an estimated $29,000 a month in three zones, against a
  target of $10,000. It costs more if queries favour large namespaces.

## Tools and tests

- `azurite_keeps_the_contract` once lost its connection to Azurite on an overloaded machine. It sends no request twice.
- The simulation's seeds seldom have a source let go of segments while a legal hold still borrows them, so only staged
  tests cover that.
- One run of the fuzz tests failed. Its output was lost, and later runs have passed.
- In one test that froze processes with their clocks, a node exited without a message. It did not recur, and the cause
  is not known.
- The console hides idle namespaces, and shows no schema.
- `freshet import` reads only local files, and no number with a decimal comma. With `--namespace-column` it cannot
  resume.
- What the profile-guided build does to p99 has not been measured, and its gain in CPU only on an earlier version.
- Nothing has run on Amazon S3, Azure, Google Cloud Storage or Kubernetes, and the image has never been built. For
  Google there was not even a sound stand-in.
- One fault run reported a history that was not linearizable. Its record was lost, and the cause is only inferred.

## The main job

| | Target | Today |
|---|---|---|
| Queries answered at the full load | All | Met, unless the host takes processors away |
| Their p99 | 150 ms for the reference user; we aim for 5 | The first is met, and the aim **missed** |
| The ingesting namespace's p99 | 20 ms | Met on a quiet host: 7.9-9.7 ms |
| Cores at the full load, with the indexers' | 14.9-20.1, as the first version took beside it; we aim for 8 | **Missed:** 15.8-16.7, which at the median is 5% more |
| A write's p99 | 270 ms | Met on a quiet host: 256-260 ms |
| The highest rate with a p99 under 50 ms | 30,000 a second | **Missed:** 0.3-4% are refused there |
| Sponsors against a lease | Within 1 ms at the median, 3 ms at p99, and 5% of the CPU | Met in the one pair of runs below |

## What sponsors cost

| At 10,000 queries a second | p50 | p99 | Nodes' cores |
|---|--:|--:|--:|
| Sponsors | 2.7 ms | 7.9 ms | 9.3 |
| `--node-flags "--lease 1s"`, on a busier host | 2.5 ms | 17 ms | 9.5 |

On tiny namespaces, where searching hides nothing, [trusting no clock](../docs/operating/failures.md#sponsors) takes
[12-18% more CPU](query-overhead.md).

## One search

A search of a million rows of 128 dimensions takes 0.5 ms without a filter, 0.4 ms if a tenth match, and 0.2 ms if a
hundredth do. A filter that excludes the query's neighbourhood takes up to twice as long. That is on one core of an AMD
EPYC (Zen 5) with AVX2, and leaves out evaluating the filter. `cargo run --release -p freshet-bench --example search`
times both. [The journal](vector-stage.md#results) has longer vectors and real text.

## What clients saw during failures

As observed on earlier builds, with `--lease 1s` and a bucket at 100-200 ms, where a query usually takes a millisecond
and a write then took 0.2 s. A write now takes 0.3-0.5 s. Without sponsors or a lease a query takes 0.15 s, takeovers
are up to 1.25 s shorter, and queries wait as soon as the bucket is slow or unreachable. The times are the longest seen
in a few instances of each failure, not bounds. Namespaces that the failed node does not own are unaffected, unless
asked for through it. The table is for namespaces without [followers](../docs/guarantees.md#followers). Those that have
followers go on answering most vector queries, in about 0.2 s, while their other requests wait as shown.

| Failure | Through the other nodes | Through the node itself |
|---|---|---|
| A node gets SIGTERM | Queries wait for one call between peers, and writes up to 0.9 s. At thousands of keyed or SDK writes a second they wait up to 4 s, while the new owner reads their receipts. | Served until it has handed over, which takes about 6 s, and has taken 31 amid faults. Then connections are refused. Idle ones are closed once no request has come for half a second. |
| A node is killed, or loses power | Requests wait about 1.5 s for the takeover. Writes that it held get a 503: outcome unknown. | Connections fail. After a restart, 503 until it has joined. |
| A node is paused | Requests wait about 2 s. Writes that it held get a 503: outcome unknown. | Requests hang. On waking it answers queries from current state, and gives the writes that it held a 503. |
| A node cannot reach the bucket | Requests wait about 2.5 s. | Requests wait, as in the next row, once its lease has run out. |
| A node has a [bad network](../docs/operating/failures.md#sick-nodes), or a bad path to the bucket | Requests take seconds, and some get a 503, for about 15 s. By then it has given its namespaces up. | It turns unready. |
| No node can reach the bucket | Queries are answered for one more lease. Then they wait up to 10 s and get a 503. Writes wait up to 25 s and get a 503: outcome unknown. Those still waiting when the bucket returns succeed. Once it has been silent for 3 s, new requests and waiting reads get their 503 at once. | |
| Nodes cannot reach each other | One side serves every namespace. If each node is alone, most requests wait until the partition heals. | On the other side, requests wait. |
| The bucket is slow, refuses some requests or loses replies | Writes take longer. Warm queries do not, unless reads of the roster fail for a whole lease. | |
| A cache disk is empty, old or damaged | Slower first queries. Under heavy load some may reach their deadline, and get a 503. | |
| Indexers are down, or cut off from the nodes | Queries are unaffected. Writes get a 429 once the backlog is at its limit. | |
