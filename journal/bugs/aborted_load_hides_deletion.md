# After another load was aborted, a deletion no longer ended the first

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `a_load_that_is_given_up_hides_no_other` in `crates/storage/src/head/loads.rs`

## How it showed

A load of a new name was ready. A second began and was aborted, and the name was deleted. The first then committed with a 200.

## Cause

Loads with no label share [one note in the head](../load-conditions.md), and the abort removed it. A deletion of an absent name changes the head only if there is a note. No release had this.

## Fix

Only a commit or its age removes that note.

## Cost

For a day after such an abort, the first deletion of the absent name swaps the head.
