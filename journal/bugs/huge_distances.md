# A distance beyond the range of a 32-bit float was shown as another number

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_a_distance_beyond_32_bits_is_shown_and_can_be_a_cursor` in `tests/clients/conformance/test_paging.py`

## How it showed

A review stored vectors of length 2^65 and 2^66 under `euclidean_squared`. They came in the right order, but both with a `$dist` of 3.4e38.

## Cause

The search ranked such rows in 64 bits, and the reply cut every distance to 32. `VectorDist` did the same. At the other end, distances under 1e-38 lost digits, or became 0.

## Fix

One function, `Measure::of_distance`, now rounds a distance for the ranking, for the reply, for `VectorDist` and for a cursor. It keeps 64 bits where 32 lack the range.
To state the limit would have been less work, but a [cursor](../cursor.md) needs the distance that is shown to be the one that is ranked by.
