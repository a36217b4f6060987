# `erase` waited for a lifted hold that it had yet to purge

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a developer, by reading
- **Test:** `erasing_waits_for_no_lifted_hold_that_it_has_yet_to_purge` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

The purge of a source waits for a hold that still borrows its files. With every job waiting for such a purge, none came to the holds, and the command failed after `--wait`.

## Cause

Each job deleted, purged and awaited one name before it took the next.

## Fix

It deletes every name and asks for every purge before it waits for any.
