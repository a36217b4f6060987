# Measuring data that does not fit in memory

**The problem.** The old `beyond-memory` benchmark could not fail in the ways that matter. Its rows had 128 dimensions and no text, there were
four namespaces, and the machine's page cache held the whole cache disk, so a "disk read" was a copy from memory. It is replaced by four
scenarios, which [benchmarks/README.md](../benchmarks/README.md#data-far-larger-than-memory) describes.

## Choices

- **Costs come from the operating system and the emulator**, not from the node's metrics, so an older build is measured in the same way.
- **The page cache is emptied of the cache's files ten times a second.** A memory cgroup would be more exact, but needs privileges. With
  `db8f05e`, which makes buffered reads, the device then delivers 5.7 MB for each query.
- **Caches are shares of the segments as first stored.** With `--keep` the size is written down, because later the bucket also holds garbage.
- **Which namespaces fit a small disk is observed, not predicted.** Sizes fall as rank^-0.8 and traffic as rank^-0.7, so all are about
  equally worth keeping, and any list of ours would have judged a node by a choice that does not matter.

## What the first version got wrong

| Mistake | How it showed | Now |
|---|---|---|
| Freshness probes, 100 a second, counted as queries. Half of them only look up ids | At 125 queries a second they were 44% of all queries. The light load then seemed to make too few reads, so the drive's limit came out too high: 2,945 queries a second, against 1,957 without them | 4 probes a second |
| A probe followed each first write | A first write to 200,000 rows seemed to fetch 100% of them, because the probe began the warming | No probe follows a first write |
| The run with 10% memory inherited the disk of the overloaded run with 5% | `db8f05e` kept up with no rate at all. From an empty disk it serves 473 queries a second | Each starts from an empty disk |
| 64 blocking readers were trusted to find the drive's limit | They made 106,000 reads a second on 8 cores. The node, with io_uring, served 2,696 queries a second at about 54 reads each | The higher of the two counts |
| A tenth of the size seemed enough for a quick run | The memory cache is then 83 MiB, too little for the queries in progress, and most were refused | Use `--scale 0.5`, or a larger `--memory-share` |

## First results

`--scale 0.5` (4.4 GB of segments), with everything on one virtual machine of 8 cores. Each ran once. No answer was wrong, and mean recall was 0.98 or more.
`e21d14d` is the first commit of the cache of whole parts, before any tuning. The rows marked * were measured with the 100 probes a second.

| | `db8f05e` | `e21d14d` |
|---|---|---|
| Memory 10%, a query: CPU, KB read, reads | 8.7 ms, 5,655, 130 | 0.95 ms, 263, 54 |
| Memory 10%: highest queries a second | 473 | 2,696 |
| Memory 5%: highest queries a second * | 412 | 189 |
| Five turnovers: the others' p99 before and after; their GETs * | 18 ms, refusals; 242,347 | 4.2 ms, 4.8 ms; 0 |
| Disk 25%: p99 of those that fit, and of the others * | none fit; 38% of queries missed | 7 ms, 319 ms |
| Failover onto a full node: queries refused; p99 of answers * | 693; 7.3 s | 0; 7.4 s |
| First query to 65,000 rows: p50, p99, bytes fetched | 762 ms, 909 ms, 100% | 573 ms, 631 ms, 9.5% |
| First query to 500,000 rows: p50, bytes fetched | 762 ms, 100% | 770 ms, 3.9% |
