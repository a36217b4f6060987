# A backup can hold an unacknowledged write that the cluster never shows

- **Status:** open
- **Harm:** wrong answer
- **Test:** `a_backup_holds_no_write_that_the_cluster_never_shows` in `testing/simulation/tests/scenarios/backups.rs`
- **Left:** If only one of a write's two PUTs has landed, that lasts through the 10 s for which a backup waits, its owner then dies, and the store loses that one object, the backup has a write that the cluster lacks. It was never acknowledged, it is whole, and the backup has every write that was. `a_backup_holds_no_write_that_the_cluster_never_shows` is expected to fail.

## How it showed

Seeds 9000000000000100374 and 9000000000000100630, which stage that race. The checker takes a restored backup for a read of its source, and found no history that has both it and the later replies.

## Cause

A slot with one key is either a write that is under way, or an acknowledged one that has lost a key. Nothing in the bucket tells which, so a backup takes it.

## What was done

We first left it, since including the write is the safe side. Then a change to the checker shifted the seeds, and one of the hundred that CI runs met it.
A backup now waits up to 10 s for such a slot to get a second copy or to lose its first, which covers a slow PUT and a takeover.
Writing that showed [another bug](backup_misses_spare.md).

## Why the rest stays

| Option | What is wrong with it |
|---|---|
| Leave such an entry out | One lost object would then cost the backup an acknowledged write |
| Store the second key, as a successor does | A backup would need the right to write to logs, and could put rows back after a purge. A seal can still get there first |
| Wait however long it takes | Nobody settles it while the cluster is down, which is when a backup matters most |

Had the bucket been destroyed just after the backup, its state would be one that the clients' history allows.
