# How far a search goes

## The problem
The plan was to score a budget of matching rows, measured when the segment is built. The first version (040c901) did that, at twice the rows
that found 97% of 48 sample rows' neighbours. It was wrong in both directions:

- A random 10% filter on a million rows scored all 100,000 matches, where 9,000 give recall 0.97.
- A filter that keeps the half of the topics furthest from the query got **0.87** (250,000 x 768) and 0.92 (1M x 128). On real
  text that filter is no harder than any other, which is why the early measurements missed it. In the generated data a row also leans
  towards a second topic, so its neighbours are scattered through clusters whose centroids say nothing of them.

## Options
Measured with a throwaway harness that could set each constant: 300 queries, top 10, data drawn as the benchmark's is.
Each cell is recall / rows scored. "Away" keeps the furthest half.

| Rule | Legal 200k, no filter | 1M x 128, no filter | 10% | Away | 250k x 768, away |
|---|---|---|---|---|---|
| Twice the measured budget | 0.990 / 25k | 0.983 / 92k | 0.992 / 86k | 0.930 / 131k | 0.854 / 27k |
| Stop when near rows dry up (at most 4% of the best 32 came from the second half) | 0.970 / 13k | 0.965 / 86k | 0.978 / 16k | 0.971 / 361k | 0.888 / 61k |
| Stop when a softmax over the unvisited centroids holds under 3% | 0.978 / 57k | 0.952 / 179k | 0.975 / 41k | 0.771 / 86k | 0.852 / 47k |
| **A floor from the budget and the filter, then until near rows dry up** | 0.964 / 7.7k | 0.949 / 35k | 0.969 / 9.7k | 0.975 / 244k | 0.980 / 113k |

*The program behind this table was not kept, so the table cannot be reproduced from this repository.*

We expected adaptive stopping to make measuring unnecessary. It does adapt to any filter, but it needs over twice the rows of a
measured budget for about the same recall, and it cannot see neighbours that only turn up at the very end. The softmax was worse.

## Chosen (`effort.rs`)
The floor is the measured budget, times the share of rows that match to the power 0.55. It is raised up to eightfold when the nearest clusters
have far fewer matches than the segment as a whole, which needs no codes to tell, so a cold search knows what to fetch. Further
segments add 0.4 of their budgets (0.3 to 0.6 gave 0.956 to 0.965 on four segments).

Queries unlike the stored rows then broke it: a test fell to 0.85. Two guards came of that (415f0b9): the floor rises when unusually many
centroids are nearly as close as the closest, and a search of few clusters needs stronger evidence to stop. On the legal text, with
`--queries` of each kind, before and after:

| Queries | Recall, no filter | µs |
|---|---|---|
| Held-out text | 0.973, 0.976 | 94, 103 |
| Midpoints of two of those | 0.957, 0.977 | 109, 129 |
| Random directions | 0.903, 0.946 | 297, 380 |

A cold search fetches twice its floor, and does not wait for anything beyond that.

## Where it stands
`cargo run --release -p freshet-bench --example search -- --samples 60 ...`: the least recall among the 17 classes of filter.

| Data | `--segments`, and other options | Least recall |
|---|---|--:|
| Legal text | `200000 --top-k 100 --metric euclidean` | 0.956 |
| Legal text | `150000,40000,8000 --tail 2000 --hide-half` | 0.960 |
| Generated | `1000000 --top-k 100 --metric euclidean` | 0.963 |
| Generated | `400000,80000,15000 --tail 5000 --hide-half` | 0.962 |
| Generated | `400000 --hide-half --top-k 100` | 0.962 |
| Noise | `100000 --noise` | 0.983 |
| Noise | `100000 --noise --top-k 100 --metric euclidean --hide-half` | 0.991 |

No cold query in those runs took more than two rounds after the front. While a filter's own blocks are missing, though, a cold query cannot tell how
far it will go, and fetches nearly all the codes: 40 MB for a million 128-d rows.

The `away` classes remain the dearest queries by far: 1.3 to 2 ms on a million rows, against 0.2 to 0.4 ms for the rest. They need a quarter of all
rows scored. Storing rows in a second cluster would help, but a row's number is its place, and every filter index relies on that.
