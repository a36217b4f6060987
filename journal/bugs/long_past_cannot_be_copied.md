# A past of many small writes could not be copied

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_past_of_many_small_writes_can_be_copied_from_a_slow_bucket` in `testing/simulation/tests/scenarios/past.rs`

## How it showed

An independent reviewer of the design branched a past of 8,000 small log entries from a slow bucket. Every attempt got a
503.

## Cause

A copy cut its log into folds by bytes alone, and a fold's time limit counts only bytes too. A restore point can have
any number of entries.

## Fix

A fold of a copy has at most 2,048 entries.
