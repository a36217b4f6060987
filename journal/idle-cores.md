# A long search uses idle cores

One thread searched a namespace, however large it was and however idle its node. On 3 million rows of 64 dimensions, a filtered vector query took 10 ms, and a count by groups 200 ms.

## The design

A computation in the query lane may ask for [helpers](../crates/governor/src/crew.rs), as it asks for memory. They are scoped threads, so they borrow the search's own state, and each takes the next segment that is left.

| Stage | Each thread | What they share |
|---|---|---|
| Filters, sort keys, aggregates | Advances one segment's state | Nothing |
| Vectors | Runs a fork of the search on one large segment | The distances of the answer's last row and of its first |
| Scores | Ranks one segment | The threshold |
| Groups | Fills a table, which is merged as [a partial answer](partial-answers.md) | Nothing |

A helper reads only what is in memory. Every stage already keeps its place when a block is missing, so the search's own thread takes up whatever is left, such as rows on disk.

**The answer does not depend on timing.** An approximate search returns the rows of least *standing*, whichever further rows it happens to measure. A shared bound changes only those further rows.
The forks' rows are put into one list before the last choice is made, so the answer is also that of one thread. A test compares them, with the rows in memory and on disk.

**It takes no core from other queries.** A search gets one helper for each millisecond of forecast work, only while the query lane leaves cores unused and searches hardly wait. About every 200 µs a helper looks whether the lane has come to need its core, and if so it sleeps.
The search's own core passes to a sleeping helper once it has nothing else to do, so the search always ends. If a search with helpers runs out of memory, it is run again alone.

## Figures

These are the queries of `benchmarks/across.py` on one namespace of 64 dimensions, one run each. Builds kept the machine's load above 100, so no core was truly idle. **They need repeating on a quiet machine.**

| p50 in ms (CPU in ms) | `--threads` | Vector | Keywords | Hybrid | Count by groups |
|---|--:|--:|--:|--:|--:|
| 3 million rows in 9 segments | 1 | 16 (20) | 4.5 (4.7) | 26 (19) | 205 (201) |
| | 8 | 9.6 (22) | 8.1 (6.1) | 15 (24) | 72 (208) |
| 790,000 rows in 19 segments | 1 | 5.2 (8.5) | 3.7 (3.9) | 14 (10) | 59 (55) |
| | 8 | 5.4 (9.1) | 3.6 (3.6) | 11 (9.8) | 46 (56) |

The large keyword query got slower. The likely cause is that a node counts only its own use of the cores: where other processes have them, a brief search waits for a helper that the kernel has put off.
If that shows on a quiet machine too, raise `WORK_PER_HELPER`.

## Options that lost

These were decided by reading.

- **A partial answer for each segment's vector search.** It would have needed no new code in the vector search. But a row's standing depends on the whole answer's first row, and a search of only small segments makes more effort. So a divided search would sometimes find other rows than an undivided one, and the answer would depend on the node's load.
- **Giving way only between segments.** A pattern can take seconds on one segment.
- **A pool of threads.** Lending borrowed state to one needs `unsafe`. A new thread costs little beside the millisecond that it must save.

## What it does not do

- **It does not divide a segment.** An idle namespace is merged into as few segments as its indexers' memory allows. With ample memory the 3 million rows above became one segment, and gained nothing. We had expected several.
  The next step is to give forks ranges of a segment's rows, with the sieve's floors still worked out for the whole segment.
- A fork starts with no bound, so forks do more work in all. On four segments of noise, searched one after another, they measured 1.8 times as many full vectors.
- The tail, and the gathering of a keyword query's lists, stay on one thread.
- A query that was taken for a brief one and begun again gets no helpers. Nor does any in the simulation, which could not replay them.
