# A namespace that had only a log, and was deleted unloaded, lost its `created_at` and its past

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a developer, by reading
- **Test:** `a_namespace_that_had_only_a_log_and_was_deleted_unloaded_keeps_its_dates` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

`undelete` brought it back with the date of its deletion and another `life_id`. An `as_of` before the deletion got a 400, under a retention too.

## Cause

The date was in an entry that the owner had not read, so the restore point was dated just before the deletion.

## Fix

Once `format-7` is on, such a point has a `created_at` of 0. Whoever copies or undeletes it reads the log anyway, and takes the date from the first entry.
