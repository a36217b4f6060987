# Deleted rows filled a quota, and can still be billed

- **Status:** partly fixed
- **Harm:** broken promise
- **Test:** `deleting_the_largest_rows_makes_room_under_a_quota` and `a_large_row_that_is_deleted_is_not_billed` in `crates/freshet/tests/cluster/key_lifecycle.rs`
- **Left:** Bills and `approx_logical_bytes` still take a deleted row to be of the mean size until its segment is rewritten, unless a quota has had it weighed.

## How it showed

An independent tester of keys and the audit log found it. A tenant at its `max_namespace_bytes` deleted its ten largest
rows, which left 0.21 MB. It still got a 403, and each query was billed for 5.95 MB.

## Cause

A segment's bytes are prorated by its count of live rows, until it is rewritten.

## Fix

If a namespace would be over its quota with its hidden rows, the owner reads them and subtracts their exact size. Each segment
remembers what has been weighed, so a row is read once. One write spends at most 5 s on it, and the next goes on.

At first it did so only before a refusal. A tester of the fix then got past a quota by deleting small rows
(small_deletes_lift_quota).

Exact bills need that for every overwrite, which would read each replaced row from the bucket, or a new column in segments.

## Cost

Only writes near their quota pay: one read of each hidden row, and a pass over the unindexed ones.
