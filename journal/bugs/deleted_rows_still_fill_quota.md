# Deleted rows still fill a quota, and are billed

- **Status:** open
- **Harm:** broken promise
- **Test:** `deleting_the_largest_rows_makes_room_under_a_quota` in `crates/freshet/tests/cluster/key_lifecycle.rs`
- **Left:** All of it.

## How it showed

An independent tester of keys and the audit log found it. A tenant at its `max_namespace_bytes` deleted its ten largest
rows, which left 0.21 MB. It still got a 403, and each query was billed for 5.95 MB.

## Cause

A segment's bytes are prorated by its count of live rows, until it is rewritten.

## Fix

None was tried. A segment does not record each row's logical size where a deletion could read it cheaply, so an exact
count needs a new column in segments and checkpoints. Rewriting segments at each refusal would let a tenant start a
merge with every deletion.

## Cost

None yet.
