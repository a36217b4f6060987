# Filter indexes

## The problem

The busiest namespace has a million rows and takes thousands of filtered queries a second, with filters that keep
from 50% to 0.1% of the rows, on fields with two values or a million. The vector search wants to know which rows of a
cluster match, and roughly how many match in all. The same index must order by a field, page an export, and be
fetched by a cold query in one round.

All figures are from `cargo run --release -p freshet-search --example tables` at db8f05e: one core, medians in microseconds, four segments
with 998,000 rows and a tail of 40 entries of 500 changes, 128 dimensions, blocks in a hash map. The machine was shared (load 50
on 32 cores), and the same binary varied by up to 1.6 times between runs. Columns of one table ran at the same time.

## What every option shares

- **An order-preserving dictionary with postings.** An interval of keys is an interval of postings, so its count is exact for two
  look-ups, a rare value is a short list, and an ordering is a walk. Within a key the postings are in order of id, so the walk breaks ties too.
- **One test for each field.** The API spells a time window as `And[Gte, Or[IsNull, Lt]]`. Taken literally, a 0.1% window is two
  halves of the segment, estimated at 25%. So a filter is first reduced to sets of intervals, once for each query.

## Broad tests: bit slices, then cumulative bitmaps

1. **Bit slices** (5f9104f): each row's code, sliced in groups of 256 rows, compared from the top bit until no row is undecided.
2. **Cumulative bitmaps** (4311cb6, kept): about 32 *steps* for each column, each the set of rows below some key. A range is the
   exclusive-or of two steps, corrected by the postings between each end and its step (1.5% of the rows on average).
   A value with many rows has a step on each side, and needs no postings.

A count of the matches, which evaluates the filter on every row:

| Filter | Segments: slices | steps | Tail: postings only | with steps |
|---|--:|--:|--:|--:|
| bool, 50% | 42 | 45 | 15.2 | 5.5 |
| string, 10% | 55 | 36 | 5.8 | 5.2 |
| int, 0.1% (postings in both) | 20 | 20 | 3.9 | 4.1 |
| datetime range, 50% | 237 | 77 | 13.3 | 7.1 |
| range, 5% | 236 | 76 | 6.2 | 6.4 |
| range, 1% (postings in both) | 52 | 52 | 5.2 | 5.4 |
| range, 0.1% (postings in both) | 25 | 26 | 4.3 | 4.5 |
| array element, 10% | 37 | 32 | 7.1 | 7.2 |
| array element, 1% (postings in both) | 47 | 46 | 7.2 | 7.2 |
| string and range, 5% | 234 | 114 | 18.8 | 16.8 |
| element and range, 0.1% | 168 | 108 | 13.1 | 13.5 |
| string or not range, 19% | 346 | 104 | 21.2 | 15.0 |

Steps are three times faster on ranges. They cost 6 more bytes a row over the six columns (0.8% of the segment).
With slices, filtering was 21% of the profile of a top-10 query at 5%.

With 16, 32 and 64 steps the 800,000-row segment took 608, 613 and 622 MB, and the 5% range 97, 78 and 71 us in a noisy run. 32 stayed.

The aim was a few tens of microseconds. Single tests meet it, ranges and combinations do not: their corrections are
about 15,000 scattered bit flips for each range. A second level of steps would remove most of them; it was not built, because the
filter is now 2 to 7% of a top-10 query (9% for a 0.1% range, and a fifth for the 0.1% combination).

## A wrong guess: evaluating only the probed clusters

We first assumed that a filter should be evaluated lazily, a cluster at a time. But a cluster costs a cache miss in
every bitmap, a selective search probes a great many, and a whole pass streams. Whole top-10 queries, the four
settings interleaved query by query in one process (600 each, at db444c2, changing `WORDS_PER_LONE_FILL`):

| Filter | Always lazy | Whole after a cluster per 64 words | per 256 words (kept) | Always whole |
|---|--:|--:|--:|--:|
| bool, 50% | 1,288 | 1,301 | 1,298 | 1,290 |
| string, 10% | 2,543 | 2,332 | 2,297 | 2,279 |
| range, 50% | 1,576 | 1,607 | 1,576 | 1,564 |
| range, 5% | 5,070 | 4,393 | 4,281 | 4,268 |
| string and range, 5% | 4,757 | 3,863 | 3,736 | 3,707 |

Lazy never won at this size. It stays for the first few clusters, which costs under 1% here, so that a search of few clusters in a
much larger segment does not pay for all its rows. That case was not measured. (These totals are from the first vector search,
and are mostly its time.)

## Cold queries

A dictionary page tells which postings to read, and the filter tells which codes: three dependent rounds before the full
vectors. Two guesses make them one. The directory's fences bracket each end of an interval, so the steps and postings around it
are fetched with the page. And a throwaway search over evenly spread made-up candidates, half as dense as the estimate,
notes the codes. If 64 rows or fewer are expected, it fetches no codes, and reads the matches' full vectors instead.

`a_nearest_query_takes_two_rounds_after_the_fronts` holds twelve filters to two rounds on 200,000 rows; at 841d88e they
fetched 0.2 to 18 MB. A filter that avoids the query's neighbourhood can defeat the guess, and then takes more rounds.

## Other figures

| | us |
|---|--:|
| A page of 1,000 ids after `id Gt last`, ids read from the row store / taken from the dictionary | 1,229 / 504 |
| The newest 10 of a 10% filter | 113 |
| The sum of an attribute over all rows | 3,062 |
| A count of a 10% filter with 4,000 entries of 100 changes in the tail | 1,537 |

## A bug that the random tests missed

In the first draft of steps, the corrections of two ends could overlap, and a short list of them was deduplicated rather than
cancelled: `NotIn` of two values near the bottom of a large column gave wrong rows. It was found by reading, before it
was merged; all 28 tests passed with it. `every_subset_of_a_columns_outermost_values_selects_the_right_rows` fails with it.
