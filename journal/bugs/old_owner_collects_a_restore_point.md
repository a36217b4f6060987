# During an upgrade, `verify` called a sound namespace damaged

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `what_an_older_owner_has_collected_of_a_copys_restore_point_is_no_damage` in `testing/simulation/tests/scenarios/damage/verifying.rs`

## How it showed

An independent tester of upgrades and repairs copied a namespace that then passed to a node of the older build. `verify`
named missing log entries, which nothing needed.

## Cause

A restore point is kept for a running copy even before `format-6`. An older owner carries it along unread, and collects
what it names.

## Fix

In a head from before `format-6`, `verify` passes over the points that serve only a copy. A copy that finds them
collected begins again.
