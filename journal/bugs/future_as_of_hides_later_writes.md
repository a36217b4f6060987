# A copy by a clock that was ahead hid later writes from a hold

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of resends
- **Test:** `a_copy_by_a_clock_that_is_ahead_hides_no_later_write_from_a_right_one` in `testing/simulation/tests/scenarios/stamps.rs`

## How it showed

A client whose clock was 4 s ahead made a branch as of its present. A write was then acknowledged. Half a second later a client with a right clock made a hold as of its present, and the hold lacked that write.

## Cause

The fix of [as_of_misses_write_in_flight](as_of_misses_write_in_flight.md) gave all further changes stamps after the `as_of`, even if that lay in the future.

## Fix

The owner waits until its clock has passed the `as_of`, while writes go on. That costs such a copy up to five seconds.
