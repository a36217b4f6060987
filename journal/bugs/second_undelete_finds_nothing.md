# A namespace that had been undeleted could not be undeleted again

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_undeletion_keeps_the_life_and_the_deadline_and_can_be_repeated` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent reviewer of the design deleted, undeleted and deleted a namespace with `within_seconds: 3600`. Its rows
were gone.

## Cause

A copy dated its hidden rows for the cluster's wait, but an undeletion got its own shorter one back. So they seemed
hours overdue, which [left no time to undelete](idle_namespace_cannot_be_undeleted.md).

## Fix

The dates are worked out from the wait that the destination will have.
