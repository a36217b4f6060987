# Percentiles and distinct values

turbopuffer's API gained `Avg`, `ApproxPercentile`, `Distinct` and `CountDistinct`. Our aggregates promise more than theirs: no answer changes when rows are indexed or merged. That decided the design. Nothing here was timed.

| For percentiles | Why not |
|---|---|
| Keep every value | Exact, but 100 million different floats would not fit, and the name allows an estimate |
| A t-digest | It depends on the order of the values, so a merge would change the answer |
| 160 buckets that widen as needed, as turbopuffer's specification has | One outlier makes every estimate coarse |
| **A bucket for each sign, exponent and first seven bits of a float** | Chosen |

That needs no logarithm and no library. The error is under 1/128, at 128 buckets for each doubling that has values. A bucket also keeps its least and greatest number, so both ends are exact, and so are integers up to 256.

Distinct values are kept in an ordered set, and charged to the query. `CountDistinct` is specified as exact, which rules out a sketch. Merging the segments' sorted columns would need no set, but only where there is no `group_by`.

Expressions such as `Div` are refused by name. They can fail on a row's value, and a bound query has no way yet to fail for something that its client did.
