# The 65th replacement ended the undoing of the first, and `as_of` refused a `since`

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of stored data, and one of the operator's tools (`as_of_refuses_a_loads_since`)
- **Test:** `with_no_retention_a_replacement_can_be_undone_by_its_since_however_many_follow` in `testing/simulation/tests/scenarios/replacements.rs`

## How it showed

With no retention, 70 replacements took seconds, and the first could no longer be undone. The manual's way to undo one also got a 422, since `since` is a number.

## Cause

Beyond 64 points, those with no retention are dropped. That is right for a deletion, of which only the last can be undone. A replacement is promised 15 minutes. `as_of` took only text.

## Fix

A replacement's point counts as promised. `as_of` also takes milliseconds.

## Cost

The 1,025th replacement of a name within its time to undo gets a 429, and keeps its load.
