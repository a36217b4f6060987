# A namespace that its node could not load was deleted with no past

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_namespace_that_was_deleted_without_being_loaded_comes_back_whole` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

An independent tester of holds and purges deleted a namespace that a small node had set aside. Under a week's retention,
`undelete` got a 404. A tester of repairs found the same after one lost log entry
(`deleting_an_unloaded_namespace_ends_its_past`).

## Cause

A restore point took the places of its entries from the loaded tail. With no tail, the deletion silently kept nothing.

## Fix

The deletion finds those places by peeking at the sealed log, which loads no entry. A lost entry stays among them, so an
undeletion fails rather than lack rows. An undeletion now reads the whole kept log, since such a deletion cannot know
the last entry's stamp.

It costs a small read of each slot. The damage of a deleted namespace now stays in its past, so the repair by deletion
ends with a purge. A log that holds another cluster's entry is still not kept.
