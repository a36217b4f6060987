# Under the cosine, `max_dist: 0` missed an equal vector

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent review of the manual's caveats
- **Test:** `an_equal_vector_has_a_cosine_distance_of_exactly_zero` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

A search for a row's own vector gave it a distance of about 1e-16, or 1e-7 in a multi-vector, which is over 0.

## Cause

One minus a rounded cosine.

## Fix

A vector that comes that near is compared with the query, and has the distance 0 if the two are equal. To round all tiny distances down would have made different vectors tie.

## Cost

One comparison of floats for each row that is measured in full.
