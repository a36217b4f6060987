# A bulk load begins again at each change of owner

- **Status:** open
- **Harm:** lost service
- **Found by:** the author of [bulk loads](../loads-past-the-log.md)
- **Test:** Expected to fail: `a_load_outlasts_an_orderly_stop_of_its_owner` in `testing/simulation/tests/scenarios/loads.rs`
- **Left:** All of it. `freshet import` begins again by itself, unless it reads a pipe.

## How it showed

Every rolling restart throws away the loads that are under way. Copies and merges begin again too.

## Cause

Only the owner's memory says which parts have been staged.

## Fix

None was tried.
