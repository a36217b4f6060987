# A resumed restore succeeded, with a namespace under the old key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `a_resumed_restore_names_what_an_earlier_run_finished_under_another_key` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

A restore was killed after its first namespace, and run again with `--rekey`. It exited with 0, and that namespace kept the old key.

## Cause

What an earlier run of the same restore had finished was not looked at.

## Fix

If it has another key than this run would give it, it is named, and the status is 1. A restore replaces nothing, so the operator must delete it first.
