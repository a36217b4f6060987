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

A deletion is always retained. It first waits up to five seconds for the rewriting, and its point records whether that
was done. If so, the purge ends beside it, with no `purged_at`. If not, the point serves only `undelete`, and the purge
is not done until the point has ended, the namespace has come back and been rewritten, or an admin purges again.

We weighed refusing the deletion, which would make it depend on an indexer and would purge nothing sooner. A wait of ten
seconds outlasted the simulated client's patience, so its deletion never ended.
