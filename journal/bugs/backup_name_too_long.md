# A name of 128 capitals failed every backup to a folder

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of other stores and file systems
- **Test:** `a_name_of_128_capitals_is_backed_up_to_a_folder` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

After 40 s: `File name too long`. Any tenant could make that name.

## Cause

A folder's name has two characters for each capital, and Linux allows 255.

## Fix

Only a name with no small letter can be too long. It gets one mark for all its capitals.
