# The deletion of a restored namespace could not be undone

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_namespace_that_was_restored_from_a_backup_of_a_purge_can_be_undeleted` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent tester of the known issues restored a backup that was taken during a purge, wrote to it and deleted it.
`undelete` got a 404.

## Cause

Such a backup dates its deleted rows as overdue, and overdue rows left no time to undelete.

## Fix

That of [the same bug in an idle namespace](idle_namespace_cannot_be_undeleted.md).
