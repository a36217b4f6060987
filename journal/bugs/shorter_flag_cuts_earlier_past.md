# A shorter `--retention` cut a past that was kept under the longer one

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_point_keeps_its_period_when_the_next_has_another` in `crates/storage/src/head/restore_points/tests.rs`

## How it showed

An independent reviewer of the design restarted a node with a shorter retention, and wrote. A state from before the
restart went after the short time.

## Cause

Two restore points were joined under the period of the second.

## Fix

Only points with equal periods are joined. The test was written with the fix, and was not seen to fail first.
