# Deleting a namespace that was set aside failed, and took its node past its memory

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_small_node_deletes_a_namespace_whose_log_is_full_of_a_larger_nodes_receipts` in `crates/freshet/tests/cluster/greedy/lasting.rs`

## How it showed

On real processes, in an attack on [the fix that made a deletion read the log](deletion_forgets_receipts.md). A node of 8 GiB with no indexer took 1,479 keyed updates of a schema with 1,000 long names, whose receipts made a log of 259 MiB.
Its successor had 256 MiB, and set the namespace aside. Both attempts to delete it got a 503 after 25 s, and the node reached 314 MiB.

## Cause

The log was read a little at a time, but every receipt was kept, with no limit. A receipt can hold a whole schema, or many ids.

## Fix

Receipts keep their answers up to a quarter of the memory that one key may have for receipts. The rest keep only their key, which still stops a resend. Its outcome is then reported as unknown.
Without the fix, the test had not got its deletion through after two minutes. It passes with it. The first case was run again with 177 MiB of receipts, which is what the backlog now admitted, and the deletion took 3 s.

## Cost

Such a resend may get a 503 or a 404, and not its first answer. If even the keys do not fit, the oldest are dropped, and [their resends are refused](deletion_forgets_receipts.md).

## Attempts to break it

Someone else read the fix, and found that [a resent update could get a wrong description](dropped_description.md). That is fixed.
