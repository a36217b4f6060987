# A key over its `max_namespace_bytes` could not delete rows if its write also had an empty list of upserts

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_key_that_reaches_a_limit_is_told_which_and_can_still_clean_up` in `crates/freshet/tests/cluster/key_limits.rs`

## How it showed

docs/operating/tenants.md says that deletes still work at that limit. On a real node they got a 403 beside `"upsert_rows": []`, `"patch_rows": []` or `"create_namespace": true`. A client that always sends such a field could never get under its limit again.

## Cause

A write was taken to add something if it had any of those fields, whatever they held.

## Fix

The limit on size applies only to a write that has rows to upsert or patch, or patches by a filter. The limit on namespaces applies only to one that would create its namespace.
The test's new step fails without the fix, and the case now passes.

## Cost

None.

## Attempts to break it

Someone else sent sixteen shapes of write, with and without a key, from a key at both limits, to a full namespace and to a missing one, on two real nodes. None added a byte or a namespace, and every delete was taken.
Writes that create nothing were raced with 15 deletions of their namespace, and never brought it back. Writes that are under way together can still overshoot, as documented.
