# The baseline

The baseline is commit `5a5a395`, the first that does the whole main job: durable writes, fresh filtered
queries over an index and a tail, indexers, backpressure and caches. Nothing in it had been tuned as
a whole; the first run below was the first time its parts ran together under load.

Measure it with today's generator, since the one in that commit has a flaw under overload
([load-generator.md](load-generator.md)):

```sh
git worktree add ../baseline 5a5a395 && (cd ../baseline && cargo build --release)
freshet bench headline --binary ../baseline/target/release/freshet
```

## First runs

4 nodes, 2 indexers, bucket at 100-200 ms. One run each, on a 32-core machine that was also busy
compiling (load average 35-60), so the tails are pessimistic. No answer was wrong and no request missed.

`freshet bench headline --scale 0.05 --seconds 10` (50 namespaces, 250,000 rows):

| | a second | p50 ms | p99 ms |
|---|--:|--:|--:|
| all queries | 1,010 | 0.62 | 3.5 |
| queries to the hot namespace | 220 | 0.94 | 4.4 |
| batches to the hot namespace | 200 | 180 | 240 |

The lowest recall of any filter class was 0.998. Nodes and indexers used 0.8 cores.

`freshet bench writes` (30 s, one namespace), **acknowledged in full**:

| batches/s | rows/s | p50 ms | p99 ms | max ms | log PUTs/s | node cores | indexer cores | write amplification |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3,994 | 10,000 | 190 | 252 | 274 | 22.1 | 1.36 | 0.35 | 5.2 |

An earlier simulation of a PUT every 50 ms had predicted 177 and 240 ms.

## The full headline

On a machine that ran nothing else (32 threads, AMD EPYC), three runs. **The baseline does not sustain the load.** No answer was wrong.

| Queries answered a second, of 20,000 | The hot namespace's, of 2,670 | Others' p50 | Hot batches a second, of 4,000 | Cores |
|--:|--:|--:|--:|--:|
| 17,470 | 341 | 1.4 s | 839 | 24.4 |
| 17,670 | 449 | 1.3 s | 692 | 24.3 |
| 17,624 | 318 | 1.4 s | 391 | 22.1 |

Its recall there was 0.99, but a later test of search alone found 0.86-0.92 on filters that exclude the query's neighbourhood,
which breaks the promise. [query-path.md](query-path.md) goes on from here.

### A failed attempt

The first attempt is no measurement. Two copies ran at once on the busy machine (load average 100) and
filled its disk; a node was evicted twice, a fifth of the queries timed out, and no write to the hot
namespace succeeded. It did show that no answer went wrong through all that, that loading 5 million
rows put 8.0 bytes in the bucket for each byte of vectors, and that a disk cache did not recover from
a full disk (since fixed).
