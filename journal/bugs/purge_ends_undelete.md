# A deletion during a purge could not be undone

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_deletion_during_a_purge_can_be_undone_and_the_purge_still_ends` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent tester of the known issues purged one row, and deleted the namespace 15 s later. The DELETE got a 200,
and `undelete` a 404.

## Cause

No restore point was retained while a purge ran, since it might hold the rows that were being purged.

## Fix

A deletion is always retained. It first waits for the rewriting, and gets a 429 if that is not done in 15 s, so during a
purge it depends on an indexer. The purge then ends beside its point, with no `purged_at`. The first fix went on after
five seconds instead, which caused [another bug](successor_keeps_no_past.md).
