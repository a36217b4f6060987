# A purge ended though a copy had brought its deleted row back

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `a_purge_also_removes_the_deleted_rows_that_a_copy_brings_back_meanwhile` in `testing/simulation/tests/scenarios/replacements.rs`

## How it showed

A row was deleted, and its namespace copied. While the namespace was being purged, it was deleted and filled from that copy, which was purged too. Both purges ended, and the row's bytes were in a live segment.

## Cause

[The fix that lets a purge end](replacements_keep_purge_running.md) began it again only for rows from the name's own past. A copy of a copy has those too. No release had this.

## Fix

Any copy that brings a deleted row begins the purge again. A load, and a copy with no deleted rows, still do not.

## Cost

A loop of such copies can prolong a purge.
