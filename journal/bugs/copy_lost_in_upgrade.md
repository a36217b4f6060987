# During an upgrade, deleting the source of a copy could lose both

- **Status:** withdrawn
- **Harm:** lost data
- **Found by:** a developer, by reading
- **Test:** None, since a cluster now [runs one format](../one-format.md).

## How it showed

It was never seen. The test shows the waiting, and not the loss, which takes an older build.

## Cause

The deletion leaves a restore point from which the copy can begin again. An owner without `format-6` collects what that keeps.

## Fix

While any member lacks `format-6`, a deletion first waits for the recorded copies to end, and gets a 503 if they do not in time. That takes up to two seconds after a copy, and five minutes after one that was abandoned.
