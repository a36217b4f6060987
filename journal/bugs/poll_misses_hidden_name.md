# On SeaweedFS, polls and following backups missed `docs.versions` after a kill

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of other stores
- **Test:** `a_name_whose_markers_the_store_hides_is_polled_and_backed_up_after_a_kill` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

A write was acknowledged, and its node was killed. No poll had the name, and the backup vouched for a write that it lacked (following_backup_misses_hidden_name).

## Cause

Markers stand in for a dead node's last seconds, and that store [leaves such folders out](sweeps_miss_unlisted_name.md) of a listing.

## Fix

An open note [lists the names of that kind](../notes-by-numbers.md#hidden-folders) that its process may change, and a reader takes them as marked. A write to one is acknowledged only once a stored note has it.

## Cost

On every store, the first write in a minute to a name that ends in `.versions`, or is `.uploads`, waits for a note: up to a second and a round trip. No other name waits for it.
