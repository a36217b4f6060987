# After a rehearsal, a move kept rows that had been deleted since

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_move_goes_only_into_the_namespaces_that_it_has_made` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

An independent tester who followed the manual moved a namespace twice, and deleted a row in between. The new cluster still had it.

## Cause

`import --all` upserted into any namespace of the name.

## Fix

It notes each namespace before its first write, and refuses any other that has had rows, unless `--into-existing` is given.

The test was written with the fix, and was not seen to fail without it.

## Cost

One sync of the progress file for each namespace.
