# `freshet dev` and `freshet emulator` deleted and overwrote other programs' files in their `--data` folder

- **Status:** fixed
- **Harm:** lost data
- **Test:** `other_programs_files_in_the_data_folder_are_left_as_they_are` and `files_that_a_loss_of_power_has_left_empty_do_not_keep_it_from_starting` in `crates/freshet/tests/cluster/dev_command.rs`

## How it showed

At its first start, the emulator deleted `files/2024`. `freshet dev` emptied `lock`, overwrote `identity.json` and deleted `cluster.json`, whoever had made them. The default folder, `.freshet`, has no such files.

## Cause

The same as that of [cache_deletes_files](cache_deletes_files.md): a file was taken for ours by its name alone.

## Fix

The emulator makes no new database beside a `files` folder that is not empty. That also saves its own large objects if the database has been mislaid.
`freshet dev` locks `lock` without emptying it, and refuses to start if either of the other two files is not in its own form.
The test fails without the fix, and the case now passes.

## Cost

An `identity.json` that is damaged, but not empty, must be deleted by hand. It used to be replaced in silence, with a new API key.

## Attempts to break it

Someone else started `freshet dev` in folders with other files. It deleted `identity.draft`, `cluster.draft` and `bucket/objects.draft`, so its drafts now end in `.freshet-draft`.
It also refused to start beside an empty `identity.json` or `cluster.json`, which a loss of power could leave, since neither is synced. Those are now replaced. Both tests fail without these changes.
A foreign `objects.redb` and files in the processes' folders were left alone, and logs were only added to. A folder that `f357e41` had been killed in started.

By reading, this is still taken for ours: a numbered file that is put into `files` after the emulator's first start.

A third person emptied both of those files, and later left junk in all three drafts. Each time `freshet dev` started and had every earlier row. It left an `identity.draft` alone.
