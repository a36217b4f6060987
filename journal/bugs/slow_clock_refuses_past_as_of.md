# An owner whose clock was over 5 s slow refused a recent `as_of` as being in the future

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester who checked records against the promises
- **Test:** `an_owner_whose_clock_is_slow_copies_as_of_a_moment_ago` in `testing/simulation/tests/scenarios/stamps.rs`

## How it showed

A copy as of a moment ago got a 400.

## Cause

`close_stamp` went by the node's clock alone.

## Fix

It goes by the later of that clock and the store's time of day. The store's alone would refuse the present of a node whose clock is fast.

## Cost

Commit timestamps still come from the node's clock, as documented. So such a copy has every change that the slow owner dated before `as_of`, even if it really came later.
