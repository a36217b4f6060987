# Times were cut in filters, so a delete took a row outside its bound

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_bound_that_is_finer_than_a_millisecond_is_compared_exactly` and `a_comparison_that_would_cut_a_time_is_refused` in `crates/api/tests/wire/filters.rs`

## How it showed

An independent tester of the known issues deleted from 0.9 ms on, and lost a row at 0 ms. A version that was 0.9 ms newer was skipped with a 200.

## Cause

An operand was read as a stored value is, and so cut to milliseconds.

## Fix

An ordering with a finer bound is exact. Any other comparison with such a time gets a 400, also through `$ref_new`.

Stored times are still whole milliseconds, as the manual says and as turbopuffer's are. To refuse finer ones would fail every client that writes the present time. To keep them is a change of format, which was not attempted.

## Cost

A row that was written with a finer time is not at or after that very time. Clients that compare such times must cut them first.
