# During an upgrade, deleting the source of a copy could lose both

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a developer, by reading
- **Test:** `the_source_of_an_unfinished_copy_is_not_deleted_while_a_node_would_forget_its_past` in `testing/simulation/tests/scenarios/past.rs`

## How it showed

It was never seen. The test shows the waiting, and not the loss, which takes an older build.

## Cause

The deletion leaves a restore point from which the copy can begin again. An owner without `format-6` collects what that keeps.

## Fix

While any member lacks `format-6`, a deletion first waits for the recorded copies to end, and gets a 503 if they do not in time. That takes up to two seconds after a copy, and five minutes after one that was abandoned.
