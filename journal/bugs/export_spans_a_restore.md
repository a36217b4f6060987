# An export, or a resumed import, did not notice a restore

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `an_export_fails_across_a_restore_or_the_drop_of_a_vector` and `a_move_goes_only_into_the_namespaces_that_it_has_made` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

Independent testers of the design and of backups restored a namespace during its export, which succeeded with rows of both. A resumed import left 1,220 of 3,000 rows. Their other scripts are export_misses_a_restore and import_skips_rows_after_restore.

## Cause

The tools knew a namespace by `created_at`, which a restore keeps.

## Fix

They compare `life_id` too, in one function. `import --all` checks it again after its last row. A plain import with `--skip` still takes the user's word.

The test was written with the fix, and was not seen to fail without it.
