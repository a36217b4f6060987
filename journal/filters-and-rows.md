# Between the parsed query and the rows

## The problem
Filters, the tail, finding blocks and reading rows were thought to be a large part of a query's 1.05 ms. They are a quarter of its search, and 8% of a node.

## Where the time went
`search --mix 3400` has the headline's namespaces and filters on one thread, with AVX2. A search took 216 µs. Its time varied by a quarter between runs, so the table has shares of profiles, one for each build.
The floors are estimates, from 100 ns for each load that depends on another, and 20 GB/s.

| Stage | µs | Floor | Share before | After | Change |
|---|--:|--:|--:|--:|---|
| Compiling the filter for each segment | 14 | 4 | 7.0% | 5.9% | Load each link of the chain for all segments at once, and search keys eight ways |
| Evaluating it, with hidden rows | 16 | 7 | 7.1% | 5.4% | Write into the search's own words |
| Finding blocks and rows, within all stages | 14 | 5 | 7.6% | 6.3% | An ordered block map |
| Filtering and scanning the tail | 13 | 7 | 6.2% | 5.6% | [Compaction](late-folds.md#compacting-the-tail) |
| Reading ten rows | 3 | 1 | 1.5% | | None |
| Reducing the filter | 2.5 | 1 | 1.1% | | None |

Together that is about 4% of a search. Each stage is still at about twice its floor.

**Evaluating.** A plan used to clear rows from a mask, which suited searches that stopped early and looked at few clusters. A search now wants every word. That took six passes, and a bitmap of its own for the postings.
A plan now copies its first bitmap, flips the second and its postings in place, and clears the hidden rows last. The old way is gone.

## Not built
- **Lists for filters of up to 1%.** Postings are in order of key, so a list must be sorted. For 8,000 of 800,000 rows we estimate 30 µs for a radix sort, and as much for setting bits and listing them. Lists stay for one row in 512 or fewer, where no work is in proportion to the segment.
- **Twice as many steps in a column** would halve the postings to flip, which are 2.7% of a search. It takes four more bytes a row for each attribute, in the part that must fit in memory.
- **Sharding the table of running queries, and the counters.** None of them reached 0.1% of a node.

## What is left
Finding a block is still two waits for memory, and 5% of a search. Re-ranking could overlap those for a batch of rows.

[Another page](beyond-memory.md) has the profile at 768 dimensions and beyond memory.
