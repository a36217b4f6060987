# A new folder behind a link was taken for a copy of itself

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_clusters_folder_has_one_name_before_and_after_it_is_created` in `crates/bucket/src/folder_store/tests.rs`

## How it showed

`node --create-cluster` was given a folder that did not exist yet, behind a symbolic link. An indexer with the same `--bucket` exited with `holds a copy of another cluster`.

## Cause

A folder's name is its real path, which was worked out only if all of it existed.

## Fix

Links are resolved as far as the path exists.

## Cost

None.
