# In a rolling upgrade, the tools said that a namespace had been replaced

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of upgrades
- **Test:** `an_export_goes_on_between_older_and_newer_nodes_but_not_in_another_life` in `crates/tools/src/export/pages.rs`

## How it showed

`export` and `import --all` failed when their namespace passed from an old node to a new one.

## Cause

The fix of [export_spans_a_restore](export_spans_a_restore.md) compared `life_id`, which an old node does not send.

## Fix

It is compared only if both sides have one. `created_at` always is.
