# `freshet key` made a key that reached nothing

- **Status:** fixed
- **Harm:** lost service
- **Test:** `no_key_is_made_for_a_prefix_that_no_name_can_have` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester who followed the manual gave `--prefix 'acme-*'`, as `keys list` prints it.

## Cause

Only an empty prefix was refused.

## Fix

`freshet key` refuses a prefix that no name can start with. Existing files still load.

## Cost

None.
