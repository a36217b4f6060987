# Measuring recall

**The problem.** Every recall figure that we had was 0.945 or better, and `_debug/recall` said 1.00. Independent testing then got
0.67 on passages with drafts. Both instruments had the same blind spot: their queries looked like their rows, and their rows were
all distinct. The figures are in [benchmarks-index.md](benchmarks-index.md).

## The endpoint

A stored row is a poor query. It finds itself, and it lies in one cluster with its copies, so with ten copies the answer is known
after one probe. Three ways to correct that:

| Option | Verdict |
|---|---|
| Ask for `top_k` plus the number of copies, and drop the copies afterwards | No. A deeper search probes more than the user's would, and one that adapts to what it finds still sees the copies. |
| Call a row a copy below a fixed distance | No. Distances have no common scale: with a large common mean, unrelated rows are 0.01 apart. |
| Leave out, by a filter on ids, all rows before the last gap at which the distance doubles | Chosen. It needs no scale, and the search never sees those rows. |

The first two were rejected by argument, not built. On real passages in groups of 12 near copies, with the search of `db8f05e`, short
questions got 0.88 without a filter. The old endpoint said 1.00 and the new one 0.89. On generated topics with the same copies the
worst class of filter got 0.94, and the new endpoint said 0.94.

It has limits. A tight, well separated cluster of under 4,096 rows looks like a group of copies and is left out whole, which makes the
query harder than a real one. Drafts that shade gradually into other rows leave no gap, and stay in. And a passage is still not a
question, which is why the endpoint now takes the caller's own query.

Ties were counted wrongly too. Any row no further than the last exact row counted as found, so ten copies of the tenth-best row scored
1.0 with the nine better rows missing. A tie now stands in only for a tie.

## The benchmark

`freshet bench recall` shares no code with the server's search. What we got wrong on the way:

- **Eight copies hardly showed the defect** (0.90 at top 10). Twelve fill a top 10 by themselves, and gave 0.80.
- **Everyday rows amid an import were nearly always found**: 1 of 2,000 was missed with 125 of them in a batch, and 4 of 1,440 with
  20. Our imported rows were tighter than the everyday ones, so clustering presumably gave the strays a cluster of their own. With an
  import as wide as the rest, 211 of 1,440 were missed.
- **Evenly spread 2-d points are easy** (0.99). They are hard when thousands lie closer together than a rounded query can tell.
- **"Many segments" was often one.** The first part of a load ended in pieces, which merged with the later parts. The benchmark now
  merges that part first, and prints the number of segments that it measured.

Cold queries needed a choice. A restart gives one true first query for each namespace, and takes seconds, while a class needs
thousands. A burst of queries after a restart would flatter, since each finds the blocks that the others fetched. So they go to a
node whose cache of 1 MiB keeps next to nothing. That is colder than a real first query, which has the segments' fronts.

With 51 cells for each class, a fixed number of queries is either slow or noisy: at top 1, 100 queries leave a standard error of
0.025. Each cell is sampled until it is clear of 0.92. A cell that stops early is therefore only roughly measured, and the lowest of
17 such means is lower than the truth.

## Is the tail exact?

Independent testing saw 9 of 276,691 searches, made straight after a write, miss one of its rows. The records do not say whether those
rows were still in the tail, so we tested both explanations.

**The tail.** `crates/vector/src/tests/tail.rs` compares the scan with measuring every row, to the bit and with all ties: 22
kinds of rows, 1 to 768 dimensions, both metrics, alone and in shared passes, under each instruction set of the processor. It found no
fault. Random queries cannot test the error bound, because a code's error is almost orthogonal to them, so one test aims each query
along that error. To check the tests, we weakened the bound in four ways:

| Weakening | The earlier test of the scan | These |
|---|---|---|
| A margin 20% too narrow | passed | failed |
| No allowance for rounding in the rotation | passed | failed |
| No allowance for underflow | passed | failed |
| 30% of the allowance for rounding the query | failed | failed |

The first of these passed our first attempt as well: the rows that set up the radius had made the scan rest its coarse sieve.

**The index.** Each reply says how many rows were unindexed, so the benchmark can tell the two cases apart. On `db8f05e`, none of 5,280
unindexed rows was missed, and 211 of 5,280 were missed once indexed. A busy namespace is folded every second, so a search that is
delayed a little meets its rows in the index. That is the likely cause of the nine, though it cannot be proved after the event.

## What it found in the new search

The search that [replaced the fixed budget](fitted-stopping-rule.md) was written without this benchmark's data. It passed 19 of the 20 classes
at first sight. On `unequal-clusters` the first seed passed too, but only just (0.922), so we ran five more, and four of them missed.
The fault was in the shortlist. After its fix, four seeds all got 0.97 or more, warm.
One seed for each class is thin: a class near the target needs several.
