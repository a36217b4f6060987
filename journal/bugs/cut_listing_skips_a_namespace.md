# On SeaweedFS, a listing that was cut at a name skipped that namespace

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of other stores
- **Test:** `no_key_is_missed_on_a_store_that_goes_folder_by_folder` in `crates/storage/src/list/walk.rs`

## How it showed

With the names `t0` to `t1500`, the polls after a kill missed `t6`. By reading, so did following backups, sweeps, stocktaking and the census.

## Cause

One range ended at `chores/t6`, and the next began after it. That store then starts after the whole *folder* `t6`. It also orders `t1/` before `t1-hold/`, so a range could take a key of its own for its end, and stop early. The archive's listing [had been mended](erase_misses_folders.md) by itself.

## Fix

The rules are now in `list/pages.rs`, for every caller. A cut lies just before a name, and is never one. A range ends only at a key that is past its end in both orders. A listing has stopped advancing only if it has in both.

## Cost

Where a cut falls among `a-1`, `a-2` and so on, the keys of `a` itself may be seen twice.
