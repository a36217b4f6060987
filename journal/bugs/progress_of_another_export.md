# `import --all` took one export's progress for another's

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of upgrades
- **Test:** `the_progress_of_one_export_is_not_taken_for_anothers` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

A failed move left its `--progress-file`. The import of a later export then passed over the namespaces that the first had finished, and exited with 0.

## Cause

The progress named the namespace's life, but not the file.

## Fix

It holds a hash of the file too. Progress with another hash, or with none, is not used. Each file is read once more for that.
