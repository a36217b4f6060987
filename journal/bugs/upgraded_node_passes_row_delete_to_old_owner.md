# During an upgrade, a DELETE that named rows still deleted the namespace

- **Status:** withdrawn
- **Harm:** lost data
- **Test:** None, since a cluster now [runs one format](../one-format.md).

## How it showed

An independent tester sent `{"deletes": [1]}` in a DELETE to an upgraded node. The owner ran `e61725e3`, and deleted all
ten rows.

## Cause

Only the owner checked the body, and that build ignores it.

## Fix

While any member lacks `format-6`, the router checks it too.

The test was written with the fix, and was not seen to fail without it. The case was not run again with the older build.

## Cost

Meanwhile, a DELETE with a gzipped body is refused whatever it says.
