# After a deletion during a purge, the next namespace of that name kept no past

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_purge_that_damage_interrupted_ends_once_the_name_is_used_again` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

An independent tester of the operator's tools deleted a namespace whose purge had no indexer, and used the name again.
The purge ran for the whole retention, and no mistake could be undone meanwhile.

## Cause

The first fix of [`purge_ends_undelete`](purge_ends_undelete.md) kept the unpurged rows in the deletion's point. The
purge waited for that, and only an undeletion ended it.

## Fix

Such a deletion now waits for the rewriting or is refused, unless the namespace cannot be loaded. And whatever fills the
name ends such a point.
