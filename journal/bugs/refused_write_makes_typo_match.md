# A refused request made a mistyped name match

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `a_name_that_has_only_had_a_refused_request_matches_nothing` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

After a keyed write that got a 400, `backup NAME` exited with 0, and backed up nothing.

## Cause

Names were matched against heads, and such a request leaves one.

## Fix

A name that no namespace has ever had does not count. No backup is saved.
