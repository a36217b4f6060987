# A DELETE with a late body escaped `no_delete`

- **Status:** fixed
- **Harm:** security
- **Test:** `a_deletion_is_refused_if_its_key_loses_that_right_before_the_body_comes` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of keys found it. A key got `no_delete` between a DELETE's headers and its body. The namespace was
deleted.

## Cause

The check after the body repeated only some of the check before it.

## Fix

`check_key` tests `no_delete` too, and so has every right that a request's head can need.

## Cost

None.
