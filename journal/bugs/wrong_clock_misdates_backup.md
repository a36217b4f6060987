# A wrong clock misdated a backup

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups, by reading
- **Test:** `a_backup_is_dated_by_the_clusters_store_whatever_its_own_clock_says` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

A command whose clock was a day ahead dated its backup so. `--keep` counts from that date, and later backups must come after it.

## Cause

It believed its machine's clock.

## Fix

It corrects that by the time of the cluster's store, as retentions do.
