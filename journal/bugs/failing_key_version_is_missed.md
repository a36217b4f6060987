# A disabled version of a key was missed if the store answered with a 5xx

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `a_disabled_version_of_a_key_is_noticed_though_the_store_answers_with_a_503` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

Rows were still served 100 s after the version was disabled. The store was a mock that answered with a 503.

## Cause

The rule for failures of any kind covered only the canary, which was [under another version](canary_has_another_key_version.md).

## Fix

An object counts as refused if eight reads of it fail in a row, half a second apart, while the store answers a read beside each. The node then drops the namespace.
Its requests fail as in an outage, and not with a 424.

## Cost

A namespace under a customer's key loses its caches if the store fails its objects alone for four seconds, just as they are tried.
