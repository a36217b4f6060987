# `Avg` could exceed `Max`

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of reports and imports
- **Test:** `test_the_mean_of_equal_values_is_that_value` in `tests/clients/conformance/test_aggregates.py`

## How it showed

The mean of three rows of 0.1 was 0.10000000000000002.

## Cause

The exact sum was rounded, and then its quotient was.

## Fix

The quotient is corrected by the exact remainder. It costs a few additions for each group.
