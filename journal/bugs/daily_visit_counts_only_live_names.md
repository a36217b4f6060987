# A following backup's daily visit took days where most names were deleted

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `the_daily_visit_passes_over_deleted_names` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

With 6,000 deleted names and two live ones, a pass took about four days.

## Cause

Its pace was set by the live names, but it went through every head, and heads are never deleted.

## Fix

It passes over a head whose size shows that it has no contents, unless the catalog has that name. Files that a failed visit left of a namespace that was then deleted are pruned after its next visit.

## Cost

It lists up to four pages of heads a minute, where it listed a few keys.
