# Deleted rows filled a quota, and can still be billed

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `deleting_the_largest_rows_makes_room_under_a_quota`, `a_row_that_is_deleted_before_it_is_indexed_is_not_billed` and `a_large_row_that_is_deleted_is_not_billed` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of keys and the audit log found it. A tenant at its `max_namespace_bytes` deleted its ten largest
rows, which left 0.21 MB. It still got a 403, and each query was billed for 5.95 MB.

## Cause

A segment's bytes are prorated by its count of live rows, until it is rewritten.

## Fix

Each segment [stores the size of every row](../usage-at-the-commit.md), and the weighing below is deleted.

## The first fix

If a namespace would be over its quota with its hidden rows, the owner reads them and subtracts their exact size. Each segment
remembers what has been weighed, so a row is read once. One write spends at most 5 s on it, and the next goes on.

At first it did so only before a refusal. A tester of the fix then got past a quota by deleting small rows
(small_deletes_lift_quota).

Unindexed rows are counted exactly, since they are in memory.

## What was tried for bills

Each query weighed its snapshot before it replied. That passed `a_large_row_that_is_deleted_is_not_billed`. But weights are only in a node's memory, so each opening reads the hidden rows again.
A namespace had 40,000 rows, of which every twentieth was large and deleted. Its first query after a restart, for one row, gave this in one run of a test build, with 50 ms to the bucket:

| | Billed | Read from the bucket | Time |
|---|---|---|---|
| By the mean | 73.6 MB | 0.7 MB | 0.6 s |
| Weighed | 57.5 MB | 77.5 MB | 1.5 s |

So a cold query read the whole namespace. For a large one that outlasts any deadline, and with a time limit the bill is an estimate again. It was taken out.

The sizes of blocks are known without a read, but a block has 256 KiB of rows, so they too give only an estimate. That was not built.
Exact bills need the weights to be stored, in segments or checkpoints, which is a change of format.

## Cost

Only writes near their quota pay: one read of each hidden row.
