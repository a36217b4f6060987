# A folder that refused a file held a backup up for minutes

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of the known issues
- **Test:** `a_file_that_a_folder_can_never_take_is_a_lasting_error` in `crates/bucket/src/folder_store.rs`, and `a_file_that_the_store_can_never_take_fails_its_namespace_at_once` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

Under a limit on the size of files, the command printed nothing for seven minutes.

## Cause

Only four kinds of error counted as lasting. Even those reached the command as an outage, which it tried again in five more passes.

## Fix

A file that is too large, a quota and an impossible name are lasting too. Such an error ends its namespace at the second attempt, with the store's reason.

It was tested [without the fix](../tests-without-their-fixes.md) too.
