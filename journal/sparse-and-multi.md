# Sparse vectors and multi-vectors

## The problem

turbopuffer has both types, and its SDKs have calls for them, so a program that used either could not move. No gain in relevance is known here: no trained sparse or late-interaction model was at hand, and MaxSim over MiniLM's tokens did no better than a small reranker.
So the aim was right answers at the least cost in new machinery. One design of each was built.

| Question | Chosen | What lost, and why |
|---|---|---|
| Storing a sparse vector | A sorted array of strings, each a key, U+0000 and three characters of weight. Its ordinary column is then an inverted index, in which a key is one range | A new kind of index, with block maxima. It would prune as BM25 does, but needs a builder, a merge, a tail, a check and a format. A new scalar type, read row by row: no index at all |
| Scoring it | One more function of MAXSCORE: an array of each row's product, filled key by key. A narrow filter reads its rows instead | A ranking of its own could not stand under `Sum` |
| Equal scores | Index, tail and computed attribute all add in the order of the query's keys, in 64 bits | Walking whichever key's blocks have arrived: ties would depend on the cache. Later keys only note what they lack, so a cold search still shares its rounds |
| Storing a multi-vector | One `bytes` value, in its own precision | A table beside the rows, as for vectors. It would spare other reads of the row, and is the first thing to build if these get use |
| Searching it | Read every matching row | An index would hold 158 vectors for each clause |
| A row without one | Allowed, and left out of the ranking | turbopuffer requires one. Ours can then be added to a namespace that has rows |
| Memory for a write | The parser charges for any object of numbers as if it were sparse | Charging when it is bound, where a write without a filter is not metered |

Both are one field, `packing`, on an attribute. So logs, merges, copies, undo, backups and purges have no new code, and `find_field` keeps every other use of the stored form out. The export tool took any attribute with `ann` for a single vector, and had to learn the difference.

## Timings

One node and its indexer on three busy cores, a development build, warm. These are medians in milliseconds at a Python client, with the worst run in brackets. The data is made up: rows have 100 of 30,000 keys, and rows and queries both follow Zipf's law, so most queries have keys that nearly every row has.

| Top 10 | 2,000 rows | 100,000 rows |
|---|--:|--:|
| `SparseKNN`, 5 keys | 1.5 (2.3) | 9.2 (38) |
| 30 keys | 2.0 (9.1) | 18 (38) |
| 30 keys, and a filter that passes 0.1% | 1.7 (11) | 9.7 (16) |
| `BM25` of 30 such words | 1.9 (6.3) | 4.3 (19) |

So the lack of pruning costs four times BM25's time at 100,000 rows, and the time grows with the rows. Nothing larger was tried. An entry is billed as its key and eight bytes more.

| 32 vectors against 100 in each row, of 128 `f16` | 200 rows | 3,000 rows |
|---|--:|--:|
| Every row | 29 (34) | 202 (287) |
| A filter of 100 ids | 15 (19) | 8.0 (14) |

That is about 70 microseconds a row, on one thread.

## Checks

`test_sparse_and_multi.py` compares both with brute force through upserts, patches and deletes, in the tail and in segments, with the index turned on late. Sparse scores must be equal to the last bit. The seeds' rows with metadata have both types, and search the sparse one.
