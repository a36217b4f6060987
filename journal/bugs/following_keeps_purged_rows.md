# A following backup kept purged rows for up to a day beyond `--keep`

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_row_that_is_purged_unprompted_leaves_a_following_backup` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

The cluster purged a deleted row unprompted. With `--keep 5s`, it was still in the newest backup over two minutes later.

## Cause

A merge changes no answer, so no note told of it.

## Fix

A merge, and a flush that drops a row, are noted apart from changes. Polls do not list them. The backup visits them after all that have writes, and they add no lag.

## Cost

A PUT for each such merge on a node that is otherwise idle. The backup copies the new segment at once, and not at the next write or within a day.
