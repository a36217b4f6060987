# Two holds as of one time had different rows

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_copy_as_of_a_time_waits_for_the_writes_that_fall_before_it`, `no_later_write_falls_before_a_time_that_has_been_copied` and `no_copy_is_made_as_of_the_future` in `testing/simulation/tests/scenarios/stamps.rs`

## How it showed

An independent tester of the promises made a hold as of a moment ago, beside a slow write. It lacked that write, and a
second hold as of the same time had it.

## Cause

An entry gets its commit stamp before it is stored, and a copy looked only at what was committed. Nor did anything keep
a later write from getting a stamp before a time that had been copied.

## Fix

Before it describes a time that is later than its last change, the owner waits for the writes under way, and gives all
further ones later stamps. The swap that records the copy also saves that time, for a successor whose clock is behind. A
time that is over five seconds ahead of the owner's clock is refused.

## Cost

Such a copy holds the source's writes back for up to one round trip. An `as_of` in the future no longer means the
present. Heads have the field `closed_stamp`.
