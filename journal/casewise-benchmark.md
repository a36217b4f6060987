# A benchmark of the reference load

## The problem

The headline has 128 dimensions, no text, and all its rows in memory. `matters` has the right rows, but only vector queries, 16 namespaces and a tenth of the rates.
So the sizing of the reference deployment was an extrapolation from loads that each left out part of it.

## The choices

**Two shapes.** 8 billion rows are 33 TB. One shape keeps the mean size, 133,000 rows, and scales by taking namespaces away. The other keeps the 60,000 namespaces, and
shrinks them. One middling shape would have shown neither the cost of a large search nor that of many open namespaces.

**The rows of an average query's namespace are printed,** since size and traffic are both skewed, and that figure decides the cost. In small trials it was 136,000
with true sizes, and 1,100 in the other shape. The second shape's CPU therefore says little about searching.

**Sizes fall as the square root of the rank.** Scaling the largest namespace with the rest, as other scenarios do, would have put it below the mean at a scale of 0.04.

**Memory is limited by `--memory`, and the page cache by dropping the cache's files from it.** A control group would make the kernel enforce both. It needs root and a writable
hierarchy, which a container seldom has, so it was not built. The peaks are printed, so a node that passes its limit shows.

**The checker's BM25 counts became sparse.** They were four arrays of 20,000 counters for each namespace, which is 38 GB for 60,000. The loaded rows' counts are now a sorted
list, and only a namespace that is written gets the arrays.

**The neighbour is a spinning thread of niceness -20 on each core.** On four cores that other work also used, it got 0.31-0.33 cores where it asks for 0.4, so the share
that it got is printed. It is kinder than a host that steals a virtual core, since the kernel can move the displaced thread.

## First runs

These only show that it works. Both are of `78f40ed8`, for 10 s, on four cores of a machine with a load of about 50. No answer was wrong, and none was missed after the warming.

| | Queries a second | CPU ms a query, with indexers | Disk reads a query | p50; p99, ms |
|---|--:|--:|--:|---|
| `casewise --scale 0.005 --neighbour` | 94 | 6.6 | 63 | 47; 190 |
| `casewise-many --scale 0.03` | 609 | 1.9 | 52 | 8; 143 |

At such scales each node has the least cache, 64 MiB, and neither run's fetches from the bucket had ended after 45 s of warming. The report says when that is so.

## Other databases, as services

`benchmarks/services/run` pins each server to one core, so that a client in Python can keep it busy, and counts queries for each second of CPU.

No package of Qdrant's server was available, and its Rust crate needs a newer compiler than ours. So its engine runs behind a server in Python, and only the CPU inside its
calls is charged. That is less than any real server costs. Subtracting the cost of an empty request was the alternative, and has more noise than the figure.

The first run only shows that it works. **Freshet was a debug build,** the machine was busy, and the largest tenant had 40,000 rows, of which 30,000 were real passages.

| | Recall | CPU ms a query | With writes | Rows written a second, of 300 |
|---|--:|--:|--:|--:|
| Freshet | 0.9999 | 0.36 | 0.42 | 300 |
| Qdrant's engine | 0.994 | 0.20 | 0.27 | 300 |
| | 0.976 | 0.15 | 0.18 | 300 |
| pgvector | 0.996 | 3.1 | 3.4 | 22 |
| | 0.977 | 1.7 | 2.5 | 22 |

With tenants this small a search is cheap, and the serving that only Freshet is charged for probably decides. pgvector's one writer shares its core with eight busy readers.
