# The scorecard, and other figures of builds with a lease

Every figure here is from a build up to `2dae3d4`, which trusted clocks and stopped searches early. `benchmarks/scorecard.py` writes the first table from the recorded runs.

## The scorecard

    freshet bench scorecard

Most rows use the *headline* load. It has 1,000 namespaces and 5 million rows of 128 dimensions, on four nodes and two indexers. 20,000 filtered top-10
queries a second go to random nodes, and are spread over the namespaces by Zipf's law. The busiest namespace has a million rows, and takes 4,000 write
batches a second. The cluster, the bucket and the load share one machine, and the nodes share one drive. `db8f05e` is the first version.

<!-- scorecard -->
|  | `db8f05e` | `9abf4da` |
| --- | --- | --- |
| Data in memory, 20,000 filtered queries and 4,000 write batches a second on four nodes: query p50; p99; p99.9 | 1.14-1.62; **7.42-18.2**; 13.4-35.3 ms | 1.09-1.17; **5.44-7.81**; 12.4-17.7 ms |
| p99 of those writes, durable in the bucket | 248-254 ms | 248 ms |
| Recall under the worst of 17 kinds of filter | 0.955-0.965 | 0.939-0.957 |
| Cores of the nodes; of the indexers | 12.5-14.1; 1.63-4.22 | 13.5-14.4; 1.9-2.5 |
| Highest rate of that mix with p99 under 20 ms, on four nodes of three cores | 9,496-12,345 queries a second | 0-12,345 queries a second |
| All nodes restart on their disks: time until they are ready | 1.44-1.46 s | 5.27-5.6 s |
| They then get the first row's load at once: time until p99 stays under 50 ms; queries refused; failed | 3-4 s; 0; 0 | 1-∞ s; 0; 0 |
| The same with emptied disks | 7-∞ s; 15,737-25,191; 1,134-1,975 | 6-∞ s; 0; 0 |
| A rolling restart: p99 of the worst second; queries refused; failed | 126-1,786 ms; 0; 0 | 21.8-∞ ms; 0; 0-13,576 |
| 768-d rows with text on one node's disk, and a cache of a tenth of them: half the rate that the drive allows; p99 at that rate | 404-861 a second; ∞ ms | 1,056-1,424 a second; 12.9-201 ms |
| CPU and bytes read for each such query; the process's peak memory, for 4 GB of data | 19-27.7 ms; 3,636-4,337 KB; 2,695-2,712 MiB | 1.29-1.98 ms; 165-181 KB; 2,251-2,519 MiB |
| Requests missed under the first row's load | 0 | 0 |
| The five seconds before it, just after loading: p99 of the worst second; queries missed | 85-520 ms; 0 | 324-549 ms; 0 |
| Namespaces of ten rows: CPU for each query; p99 | 175-200 µs; 1.65-2.37 ms | 158-171 µs; 1.23-1.44 ms |
| Lowest recall with rows on disk | 0.957-0.976 | 0.959-0.975 |

The builds ran alternately on a 32-core virtual machine, whose host was busy during the first pair of runs and very busy during the third. Runs: 3 and 3. Wrong answers: 0. A request that is refused or fails counts as infinitely slow.
<!-- end of scorecard -->

Every run is in [scorecard.json](../benchmarks/scorecard.json), in the order run. The machine's virtual CPUs waited for the host's for 138, 53, 13, 9, 393 and 805 s in all,
in runs of five minutes. So only the second pair is quiet. A restart is watched for 12 s, or 18 s with emptied disks, and a
time of ∞ means that p99 was over 50 ms in the last of them. The two builds got different rates with rows on disk, since each run finds its own.

| | Target | `9abf4da` |
|---|---|---|
| The headline | Query p99 at most 0.7 of the first version's, with p50 and p99.9 no worse. Write p99 under 300 ms. Recall of 0.92. At most 0.85 of its nodes' cores | Met for p50, writes and recall. **Missed** for the rest: pair by pair, p99 is 0.30, 0.78 and 0.98 times the first version's, p99.9 is 0.35, 1.19 and 1.26 times, and cores are 0.96, 1.14 and 1.12 times |
| Highest rate on twelve cores | 1.25 times the first version's | **Missed**: 1.14 and 1.0 times. In the third run no rate that was tried passed |
| A restart | p99 under 50 ms after 2 s, with nothing refused. With emptied disks, after 15 s, with nothing failed | Nothing was refused or failed. Both times were met in two runs, and **missed** in the third |
| A rolling restart | Nothing refused or failed, and p99 under 50 ms in every second | Met in the quiet run. The first had a worst second of 67 ms, and **in the third, requests failed** |
| Namespaces of ten rows | 100 µs of CPU for each query | **Missed** |
| Rows on disk | 1 ms of CPU for each query, and p99 under 20 ms, through merges and bursts | **Missed** for CPU, and for p99 in two runs of three. Bursts were not run |

## What the scorecard leaves out

These were last measured on earlier builds, with a lease. Each link has the commit, the machine and the plots.

| | Last measured | `freshet bench ...` |
|---|---|---|
| [Recall on hard data](benchmarks-index.md#recall-on-hard-data) | 0.93 or more under the worst of 17 filters, on 20 classes of data | `recall` |
| [The first query to an idle namespace](benchmarks-scale.md#first-queries) | 0.35 s if it is small, and 0.8 s with a million rows | `cold-small`, `first-query` |
| [An owner is killed, paused or cut off](spreading.md#measured) | Followers answer vector queries in about 0.2 s. Writes are back in 1.6-2.7 s | `failover` |
| [The bucket is away for 30 s](benchmarks-scale.md#outage) | Every refusal is a 503, and service is full within a second of its return | `outage` |
| [The indexers stop](benchmarks-index.md#backpressure) | Writes get a 429 once the backlog is full. Query p99 is 22 ms | `stalled-indexers` |
| [A surge of 120,000 rows a second](benchmarks-headline.md#the-misses) | That namespace's query p99 is 55 ms, and the others' triples | `surge` |
| [Twice the cluster's capacity](benchmarks-headline.md#targets) | The excess gets a 429, and one greedy tenant starves no other | `overload` |
| [60,000 namespaces](benchmarks-scale.md#many-namespaces) | Nodes start in a second, and take 520-685 MiB each | `many-namespaces` |
| [100 million rows in one namespace](benchmarks-scale.md#one-large-namespace) | They load at 112,000 a second. With rows in the bucket, one node answers 257 queries a second | `large-namespace` |
| [4 to 32 machines](benchmarks-scale.md#separate-machines) | 86-93% of linear growth under even traffic. Under skewed traffic, more than 16 add nothing | `headline --urls` |
| [A branch of 10 million small rows](copies.md#measured) | It is ready in 12 s, while its source is being written, and starts cold | [a script](../benchmarks/branch.py) |
| [Space in the bucket](benchmarks-index.md#space) | 2.5 times the live vectors under constant overwriting, and 1.09 times afterwards | `space` |
| [Keyword search against tantivy](text-index.md#speed-and-size) | On 757,000 paragraphs, the median is 0.18 ms for up to three words against 0.26, 0.31 for a heading against 0.25, 0.26 for a phrase against 0.17, and 3.6 for a long query against 25. The index is 37% of the text | [a script](../benchmarks/against_tantivy.py) |
| [5,000 hybrid queries a second on 16 cores](text-index.md#under-load), during 1,000 batches of text | p99 is 14-18 ms, but 56-319 ms in the minute after a bulk load | `hybrid` |
| [Against LanceDB on the same bucket](benchmarks-lancedb.md) | A strongly consistent warm query took 0.9 ms with a lease, against 493 | [a script](../benchmarks/against_lancedb.py) |
