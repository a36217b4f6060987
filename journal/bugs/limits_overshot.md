# Limits on namespaces can be overshot

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** a reader of the documents
- **Test:** `no_limit_that_leaves_clients_half_is_passed` in `crates/ownership/src/registry/places.rs`. Expected to fail: `writes_that_race_create_no_more_namespaces_than_their_key_may_have` in `crates/freshet/tests/cluster/key_limits.rs`
- **Left:** Writes that race pass `max_namespaces` and `max_namespace_bytes`, and a `--max-open-namespaces` under 18 can be passed by nine.

## How it showed

Writes that raced made 39 namespaces under `max_namespaces = 3`. A `--max-open-namespaces` under 72 was passed by up to nine.

## Cause

A key's limits are checked before a write, by its owner alone. The places for sweeps came on top of a small limit on open namespaces.

## Fix

From a limit of 18 up, those places are part of it, so clients have up to seven fewer. A firm `max_namespaces` needs a count
in the bucket that every creation swaps, which was not built.
