# Settings did not reach the past from before a copy refilled the namespace

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_longer_retention_reaches_the_past_from_before_a_copy_refilled_the_namespace` in `testing/simulation/tests/scenarios/past.rs`

## How it showed

An independent reviewer of the design emptied a namespace, refilled it by a copy, and raised its retention. The old
state still expired by the old one. A branch of such a past also had the wrong `read_only`, as a checker of the promises
found (`past_of_refilled_hold_is_writable`). So did one of a deleted namespace (`past_copy_inherits_lifted_hold`).

## Cause

Two places knew a namespace's own restore points by `created_at`, which a copy changes.

## Fix

`RestorePoints::leading_to` is the one rule: the points of the present life, and of each life that a copy refilled. Any
other past is of a deleted namespace, and is writable.
