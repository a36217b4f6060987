# A name that matched nothing was a success

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester who followed the manual as a user
- **Test:** `a_name_or_a_prefix_that_matches_nothing_fails_every_command` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

`backups erase` said "Erased 0 namespaces", and `backup --prefix` saved a backup without the new matter. Both exited with 0.

## Cause

Each command had a check of its own, or none.

## Fix

`Selection::unmatched` serves `backup`, `restore`, `verify`, `backups list` and `backups erase`. An erasure still erases the names that match.

## What it costs

An erasure that is run again after it has finished exits with 1.
