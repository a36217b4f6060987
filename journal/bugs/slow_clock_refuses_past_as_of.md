# An owner whose clock is over 5 s slow refuses a recent `as_of` as being in the future

- **Status:** open
- **Harm:** lost service
- **Workaround:** Mend the clock, or call again later.
- **Found by:** an independent tester who checked records against the promises
- **Test:** `an_owner_whose_clock_is_slow_copies_as_of_a_moment_ago` in `testing/simulation/tests/scenarios/stamps.rs`
- **Left:** All of it.

## How it showed

A copy as of a moment ago got a 400.

## Cause

`close_stamp` goes by the node's clock.

## Fix

None has been tried. The store's time of day would serve.
