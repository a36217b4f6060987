# Kinds of index, and several vectors

## The problem

A segment had two kinds of index, and each was named by hand wherever a segment was handled: in building, merging, checking, the list
of blocks, the front and the tail. Keyword search would have been a third entry in each of those lists. One of them, the directory, had room
for exactly one vector index, and row numbers were that index's cluster order, so a second vector had nowhere to go.

## One interface

`index/kind.rs` is the interface, and `index/mod.rs` the only list. What it provides was chosen by what a text index will need:

| A text index needs | The interface gives |
|---|---|
| The schema's options, such as the language and whether to keep positions | `NewRows::schema`, and the schema in `Kind::tail` |
| To renumber postings in a merge, without tokenising again | `Kind::load` of just the rows that the job takes, each new row's `Origin`, and the new `row_numbers` |
| Positions, in blocks that most queries do not read | A builder writes what it likes, and only what it *wishes* for is in the front |
| A small inverted index for each log entry | `Kind::Tail` |
| Its memory to count when a merge is split | `Kind::merge_bytes` |
| To be absent from older segments | A `Layout` has a default, and older builds skip its variant |

The [text index](text-index.md) was written later. Only the vector index uses origins: a merge analyses its texts again. Statistics over live rows
are worked out by each query, and have no place in the snapshot.

Three shapes were considered, on paper:

- **An enum for each form**, with a list of indexes in the segment. Every method becomes a `match`, and a query has to search the list.
- **Trait objects.** One list of kinds, but a query must downcast to reach a column, for each chunk of the tail.
- **One struct with a field for each kind** (chosen), which itself implements the interface. A query reads a field, and the compiler names each
  line of `index/mod.rs` that lacks a new kind. It costs a line for each kind in each method there.

Two things stay outside the interface on purpose. Queries use each kind in its own way. And the vector index decides the order of the rows
and writes the row table, which only one kind can do; a split merge also asks it for its clusters.

## Where further vectors go

Rows follow the first vector's clusters. A further vector needs its codes in its own cluster order, so it has a mapping to rows, of 8 bytes a row.
The question was where its full vectors lie.

1. **A table of its own, in its own order.** We wrote this first, since the search then needs no change at all, and re-ranking reads only the
   vector that it ranks by. It was dropped before it had run, on reading how large merges are split: each job takes some runs of rows, and
   those are scattered over every block of such a table. Each job would have had to hold all of it.
2. **All of a row's vectors in one record** (chosen). A split merge reads no more than before, and the read that re-ranks a row also brings its
   attributes. The cost is that re-ranking and exact scans from disk or the bucket read every vector of a row to use one. With two equal
   vectors that is twice the bytes, in the same number of reads. From memory only the one is touched.

A filter reaches the search through the mapping in one of two ways. If at least one row in 32 matches, the filter is evaluated for the whole
segment, and each position that the search visits is tested against it. Otherwise each match is mapped to its position. The threshold
is an estimate, and was not tuned.

### What it costs

From `cargo run -p freshet-bench --example search -- --segments 200000 --dimensions 256 --tail 2000`, and the same with `--further`, which
searches a second vector that has nothing to do with the first. Times are the mean CPU microseconds of a warm top-10 query over 17 classes of
filter, for each run. The build is the dev profile, which optimises these crates but keeps their checks. The machine had a load of 30 to 140
on 32 cores, and one binary's time varied by up to 1.7 times, so only large differences mean anything.

| | Before the change | After it |
|---|---|---|
| One vector, runs in turn | 235, 245, 410 | 364, 244, 234 |
| One vector, runs side by side | 404, 277, 471 | 365, 256, 463 |

With one vector, the recall, cold rounds, bytes and ranges of every class were the same to the last digit shown, as was the segment's size.

| Side by side, on a later commit | The only vector | A further vector |
|---|---|---|
| Warm time | 306, 335, 476 | 549, 648, 707 |
| Recall | 0.969 to 1 | the same in every class |
| Cold rounds | 2 | 2 |
| Cold megabytes and ranges, with no filter | 20 in 12 | 29 in 53 |

So a further vector finds the same rows for 1.5 to 1.9 times the CPU time. It was not profiled. The likely causes are the test of each visited position, and
that a shortlist's rows are no longer neighbours.

**A wrong guess.** A further vector's centroids first had the same claim on the front as small dictionaries. Those came first and used
up its eight ranges, so a cold query took four rounds, not two. The test had too few attributes to show it; the benchmark did.

**What it does not do.** A split merge divides rows by the first vector's regions. A search by a further vector finds its neighbours in
all of those segments alike, so it gains nothing from the split. Opening a namespace reads ahead only the first vector's large codes.

## Plain bitmaps against `roaring`

Sets of rows are plain 64-bit words: about 70 lines, with 100 more for hidden rows. `roaring` is the usual library for this.
`cargo run --release -p freshet-search --example bitmaps` compares the two on the filter `equal AND range`, less 5% hidden rows, over a million
rows. Each cell is the median microseconds as plain / roaring, and roaring gets the better of testing row by row and evaluating the whole set.

| Share of rows that are equal | List 64 clusters of 512 rows | List all rows | Decode the three sets | KiB of that set |
|---|--:|--:|--:|--:|
| 0.1% | 6.0 / 7.0 | 149 / 33 | 0 / 10 | 128 / 2 |
| 2% | 6.8 / 45 | 58 / 125 | 0 / 12 | 128 / 40 |
| 10% | 9.5 / 196 | 181 / 572 | 0 / 14 | 128 / 128 |
| 50% | 22 / 188 | 561 / 1,939 | 0 / 16 | 128 / 128 |

These are the medians of three runs, built with Cargo's default release settings. A commit hides rows in a copy of the set: that takes
0.05 / 2.5 with none to hide, 2.0 / 2.8 with one, and 7.5 / 13 with 64. In the dev profile roaring's decoding seemed six times slower, which was the profile's doing.

Roaring wins where a set is very sparse, in size and over all rows. But no such set is stored as a bitmap here: a rare value is a list of postings,
and bitmaps are kept only for steps and for values in more than one row of 64. For those, a search wants 512 rows here and there, which plain
words give 7 to 20 times faster, where they lie in a cached block. Roaring must also decode each set first, on every query or into a second cache.
So the plain bitmaps stay. The sets here are uniformly random, so roaring gains nothing from runs of rows.
