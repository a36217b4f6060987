# During an upgrade, a DELETE that named rows still deleted the namespace

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_deletion_that_names_rows_is_not_passed_to_an_owner_that_may_be_older` in `crates/server/tests/across.rs`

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
