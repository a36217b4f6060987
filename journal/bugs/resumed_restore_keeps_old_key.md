# A resumed restore left segments under the old key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent reviewer of the design
- **Test:** `a_restore_that_is_resumed_under_another_key_leaves_nothing_under_the_first` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

A restore was killed, and run again with `--rekey`. Revoking the new key left its first segments readable, and revoking the old one gave a 424.

## Cause

A segment was skipped by its name and size, and its name did not depend on the key.

## Fix

The key's fingerprint is part of the name. Once the namespace is there, a resumed restore deletes what else was uploaded for its reservation.

The name alone was tried first. The rows then stayed under the old key, as orphans.

It was tested [without the fix](../tests-without-their-fixes.md) too.
