# Expressions, groups and patterns over many rows

The newest SDKs offer nine functions in aggregates and groups, and all were refused. Groups and patterns were also the slowest queries that we knew of.

## Expressions

A column goes from values to rows, but `rate x hours` needs both values of one row. Groups had the same need, so an aggregate with an expression is a grouping with no keys.
An expression of one field could have streamed in no memory. That would be a second mechanism to save eight bytes a row, and was not built.

| Question | Chosen | Rejected |
|---|---|---|
| A divisor of zero, or an overflow | A 400, as the specification says of the first | Null, which would leave rows out of a sum in silence |
| In a group that the limit leaves out | Also a 400 | Skipping it: the outcome would then depend on the order of the rows, and so on indexing |
| On a follower with entries in doubt | It declines the query | The 400, since the true state may lack that row |
| `2.0` beside an `int` | Taken, since some SDKs hold every number as a float. `2.5` is refused | Rounding |

## Groups

Each key and each aggregate kept a list of (row, value), and sorted it. That was charged 16 bytes for each row, and 32 more for each different value.
Now each field is read once, into one word for each matching row, at the row's rank among the matches. An array indexed by row would be simpler, but a filter that leaves ten rows would then pay for the whole segment.

Memory still grows with the matching rows. Bounding it would take one pass over each column for each window of rows. Scores already took eight bytes a row, and are unchanged.

## Patterns

| Option | |
|---|---|
| Decode and test each row | As it was. It remains for attributes that are not filterable, and where other tests leave few rows |
| **Test each value of the column** | No new format, and a document's chunks share one test of its path |
| An index of trigrams | It would also serve long texts, but needs a new kind of index and a planner for regular expressions. Not built |

## Figures

`benchmarks/features.py` ran `49a829ce` and this build side by side, on a million rows with 50,000 paths. Each figure is the best of seven, in ms. The machine was overloaded, so only the ratios count.

| Query | Before | After |
|---|--:|--:|
| Count by path | 807 | 525 |
| Fuzzy | 804 | 27 |
| Three aggregates of one attribute, by court | 738 | 322 |
| Glob | 495 | 13 |
| Regular expression | 424 | 14 |
| Score by an attribute, which is unchanged | 248 | 232 |
| Count by court | 200 | 184 |
| Count by month | refused | 328 |
| Sum of a product | refused | 512 |

We expected more from losing the sort. A plain count by court gains no more than the noise, so its time is elsewhere, probably in finding each row's group in a tree. That was not profiled.
