# `verify` passed a namespace whose kept past was lost

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_loss_of_what_is_kept_for_undoing_fails_the_check` in `crates/freshet/tests/cluster/verify.rs`

## How it showed

An independent tester of upgrades and repairs lost the only segment of a deleted namespace. `verify` exited with 0, and
`undelete` got a 500.

## Cause

The exit status counted only damage to the present.

## Fix

It counts the past too. So after a repair by deletion, `verify` fails until the damaged past has expired or been purged.
