# The repeat of a replacement was refused by its own rows

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `a_partial_replacement_under_a_condition_on_versions_is_not_stopped_by_its_own_rows` in `testing/simulation/tests/scenarios/partial_writes.rs`

## How it showed

A partial `delete_by_filter` came with upserts of version 2, under "only if newer". Its first part got a 200, and its repeat a 400, so 11,678 old rows stayed.

## Cause

[The guard of that condition](delete_by_filter_voids_upsert_condition.md) met the rows of the first part, and 2 is not newer than 2. No release had this.

## Fix

The write is refused only if the condition can tell the two rows apart: it holds with the two exchanged, or for the new row against itself.

## Cost

None. A condition that names a fixed version still has no say over rows that the same write deletes, since it cannot be told from "only if new". The manual points to `write_condition`.
