# On SeaweedFS, no sweep visited `docs.versions`

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes
- **Test:** `a_name_whose_folders_seaweedfs_hides_is_swept` in `crates/freshet/tests/cluster/other_stores.rs`

## How it showed

It was deleted, and its node restarted. Its rows were there after 200 s, against a deadline of 71 s.

## Cause

A listing of all markers [does not enter](unlisted_name_is_not_erased.md) that folder.

## Fix

The census sees such a name's head. If it sees nothing of its folder, it lists its markers, and has its own node sweep those at once.

## Cost

One listing for each such name in each census, and in each of that node's sweeps while it has a marker. It is found up to half an hour late, and not a quarter. The census still sees no stray there that lacks a marker.
