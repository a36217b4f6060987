# Queries a core, beside Qdrant's engine and pgvector

These runs are behind [the manual's plot](../docs/performance.md#beside-other-databases) and the README's comparison.
Freshet was `78f40ed8`. No later build has been compared in this way.

## Method

Twenty tenants held 375,000 rows of 768 dimensions, and the largest had 200,000. Each one's first 30,000 rows were real, and the rest were mixed from real
neighbours. Queries were real questions, sent to the tenants by Zipf's law, evenly under filters of 100, 50, 10 and 1%. The writes were 300 rows a second to the
largest tenant. Each server had four cores of a shared Zen 4, and all its data in memory. The client and the emulated bucket had two others.

No package of Qdrant's server was available, so its makers' `qdrant-edge` 0.9 crate stood behind a minimal server, which should cost less than the real one. Its optimiser did not
run during the writes. The peers got a shard or a table for each tenant, and the cheapest settings for each tenant and filter that reached a recall of 0.95 or
0.99, tuned on the scored queries. Freshet had no setting to tune, so it has one point.

## On a busy machine

Rates are the highest that four cores served. Freshet has the worse of its two runs in each column (the others were 7,030 and 7,390), and pgvector the better of its two.

| System | Recall | CPU ms a query | Queries a second | During writes |
|---|--:|--:|--:|--:|
| Freshet | 0.9996 | 0.58 | 6,850 | 6,000 |
| Qdrant's engine, int8 | 0.995 | 1.18 | 3,340 | 2,390 |
| Qdrant's engine, int8 | 0.965 | 0.48 | 8,240 | 3,510 |
| Qdrant's engine, TurboQuant | 0.993 | 1.05 | 3,760 | 3,060 |
| Qdrant's engine, TurboQuant | 0.967 | 0.56 | 7,150 | 4,210 |
| pgvector | 0.994 | 4.5 | 890 | 450 |
| pgvector | 0.964 | 1.9 | 2,060 | 1,000 |

With TurboQuant the writes fell 2-3 s behind. Otherwise Qdrant acknowledged one in 1-7 ms, and Freshet in 420.

## On a quiet one

pgvector was not run here, so the plot uses the table above. Runs on different days differ by up to 70%: compare only within a table.

| System | Recall | CPU ms a query | Queries a second | During writes |
|---|--:|--:|--:|--:|
| Freshet | 0.9998 | 0.41 | 9,660 | 7,850 |
| Qdrant's engine, int8 | 0.995 | 0.70 | 5,700 | 3,540 |
| Qdrant's engine, int8 | 0.969 | 0.33 | 12,290 | 5,930 |

Most of Freshet's lead comes from the filter of 50%. Without a filter, on the largest tenant, Qdrant took 0.59 ms at a recall of 0.984, and Freshet 0.73. At only 400
queries a second Freshet's cost for each doubled, and its lead shrank to a quarter or less.
