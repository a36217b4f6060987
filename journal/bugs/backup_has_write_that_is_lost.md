# A backup silently held an unacknowledged write that the cluster never showed

- **Status:** partly fixed
- **Harm:** wrong answer
- **Found by:** the simulation, and then an independent tester of the known issues
- **Test:** `a_backup_holds_no_write_that_the_cluster_never_shows_unless_it_says_so` in `testing/simulation/tests/scenarios/backups.rs`
- **Left:** A backup can hold an unacknowledged write that the cluster never shows. It cannot tell, so it says so and exits with 1.

## How it showed

Seeds 9000000000000100374 and 9000000000000100630. Only one of a write's two PUTs had landed while a backup ran. Its owner then died, and the store lost that object. The backup had the write, and exited with 0.

## Cause

A slot with one key is either a write that is under way, or an acknowledged one that has lost a key. Nothing in the bucket tells which, so a backup must take it.

## Fix

A backup waits up to 10 s for such a slot to get a second copy or to lose its first. Writing that showed [another bug](backup_misses_spare.md).
If it is still unsettled, the backup is saved, but names the namespace and exits with 1. Its catalog keeps that mark, for `backups list` and `restore`.

## Why such a backup still has the write

| Option | What is wrong with it |
|---|---|
| Leave such an entry out | One lost object would then cost the backup an acknowledged write |
| Store the second key, as a successor does | A backup would need the right to write to logs, and could put rows back after a purge. A seal can still get there first |
| Wait however long it takes | Nobody settles it while the cluster is down, which is when a backup matters most |

Had the bucket been destroyed just after the backup, its state would be one that the clients' history allows.
