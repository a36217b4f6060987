# `Embed` and `like` across namespaces counted twice against a key's rate

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of access
- **Test:** `like_across_namespaces_counts_once_for_each_against_its_keys_rate` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A key that used three quarters of its rate had 7 of 30 queries refused.

## Cause

Such a query is sent out two or three times, and each counted its namespaces.

## Fix

A request keeps the names that it has reached, which its audit record needs anyway, and only a new name counts.

## Cost

None.
