# A following backup said `NOT BACKED UP` of a sound, busy namespace

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_following_backup_that_keeps_losing_the_race_with_collection_reports_no_failure` in `testing/simulation/tests/scenarios/whats_new.rs`

## How it showed

Three times under faults, with `--grace 2s` and `the object is missing` for a log entry.

## Cause

It reported any second failure in a row. But a visit takes longer than that grace, so each can lose another entry to collection.

## Fix

It now has the rule of an ordinary backup: an object must be missed twice, or 32 visits in a row must fail.
