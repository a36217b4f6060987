# A plain copy between a bucket and a folder silently lacked the names with capitals

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_copy_into_a_folder_that_would_hide_a_name_is_neither_sound_nor_adopted` in `crates/freshet/tests/cluster/verify.rs`

## How it showed

`verify`, `adopt` and a first backup exited with 0, and `Acme-v-Jones` was a 404.

## Cause

A folder adds a checksum to such a name, and each side takes the other's spelling for a stranger's object.

## Fix

`verify` and `adopt` refuse a store that has a head in the other spelling, and no process starts on a copy that is not adopted. To respell would have meant renaming every object of the namespace.

## Cost

Each lists the heads twice more.
