# A backup had a write, but not a setting that was made before it

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the promises
- **Test:** `a_backup_that_has_a_write_has_the_settings_that_were_made_before_it` and `a_backup_finds_one_instant_though_the_settings_never_stop_changing` in `testing/simulation/tests/scenarios/backup_stores.rs`, and `a_setting_that_is_made_after_a_backup_has_read_the_head_is_not_left_behind_by_a_write` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

A restored namespace lacked a pin or a time to purge that had been set before one of its writes.

## Cause

The settings came from a head, and the log from a later listing. The second read of the head compared only its generation, which those settings do not raise.

## Fix

It compares by `Head::change_since`, as the nodes do. If the settings have changed again and the first head was itself saved during the backup, the log is cut where that head confirms it.

## What failed

At first a change of settings only made the backup try again. It then never ended under the reporter's own script, which changes them all the time.

The first test passes [without the fix](../tests-without-their-fixes.md). The others fail.
