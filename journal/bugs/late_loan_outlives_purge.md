# A purge was done while a new hold read the purged segment

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purge_waits_for_a_loan_that_is_made_after_it_began` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

An independent tester of holds and purges erased a prefix while a hold of it was being made. `erase` succeeded, and the
source's segment stayed.

## Cause

The purge waited for the restore points that it saw first. The loan made a new point out of one of those.

## Fix

It also waits for any later point with a segment that only those kept.
