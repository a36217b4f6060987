# `freshet dev` and `freshet emulator` deleted and overwrote other programs' files in their `--data` folder

- **Status:** fixed
- **Harm:** lost data
- **Test:** `other_programs_files_in_the_data_folder_are_left_as_they_are` in `crates/freshet/tests/cluster/dev_command.rs`

## How it showed

At its first start, the emulator deleted `files/2024`. `freshet dev` emptied `lock`, overwrote `identity.json` and deleted `cluster.json`, whoever had made them. The default folder, `.freshet`, has no such files.

## Cause

The same as that of [cache_deletes_files](cache_deletes_files.md): a file was taken for ours by its name alone.

## Fix

The emulator makes no new database beside a `files` folder that is not empty. That also saves its own large objects if the database has been mislaid.
`freshet dev` locks `lock` without emptying it, and refuses to start if either of the other two files is not in its own form.
The test fails without the fix, and the case now passes.

## Cost

An `identity.json` that is damaged must be deleted by hand. It used to be replaced in silence, with a new API key.

## Attempts to break it

Nobody but its author has tried. By reading, these are still taken for ours: `identity.draft`, `cluster.draft`, `objects.draft`, and a numbered file that is put into `files` after the emulator's first start.
