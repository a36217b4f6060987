# `ApproxPercentile` gave the next value for some shares

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_a_percentile_takes_the_rank_that_its_decimal_share_names`

## How it showed

An independent tester asked for every percentile of 100 values that were 10% apart. Those at 0.07, 0.14, 0.28, 0.55 and 0.56 were 10% too high, against a promise of 1%.

## Cause

The rank was the ceiling of a product of floats, and 0.55 x 100 is 55.00000000000001. The model in the first test made the same computation.

## Fix

The nearest rank is divided by the count, and compared with the share. A quotient rounds as the written decimal does.
