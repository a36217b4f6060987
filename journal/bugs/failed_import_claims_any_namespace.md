# After a run that wrote nothing, `import --all` overwrote a live namespace

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of clients
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `a_move_that_wrote_nothing_has_claimed_no_namespace`

## How it showed

A first run got a 403 from the new cluster. The second reached the old cluster by mistake, replaced newer rows, and
exited with 0.

## Cause

The note of progress that was made before the first write had no life, and so claimed any namespace of that name.

## Fix

The import makes the namespace by its schema, notes that life, and only then sends rows. A note without a life claims
nothing. That costs one more write for each namespace.
