# A write ignored its query string

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a lead of an independent tester
- **Test:** `a_write_does_not_ignore_its_query_string` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

A write with `?dry_run=true` was applied.

## Cause

Only a deletion looked at its parameters.

## Fix

Every change of a namespace refuses them, but for `stainless_overload`, which the SDKs add.
