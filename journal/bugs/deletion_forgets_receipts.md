# A resend brought back a namespace that was deleted while it was damaged or set aside

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_resend_does_not_bring_back_a_damaged_namespace_that_was_deleted` in `testing/simulation/tests/scenarios/receipts.rs`; `a_resend_does_not_bring_back_a_namespace_that_was_deleted_while_too_large_for_its_node` in `crates/freshet/tests/cluster/greedy/lasting.rs`
- **Left:** If a write's own log entry is lost or damaged, or is by itself too large for the node, and the namespace is deleted within five minutes of that write, its resend creates the namespace again. So does that of an older write, if the log has more receipts than a far smaller node can hold even the keys of. Short of that, a resend may be told that its outcome is unknown. `nor_one_whose_own_entry_was_lost` is expected to fail.

## How it showed

By reading, and then in the simulation and on real processes. A keyed write was acknowledged. Its node was replaced by one with too little memory for the backlog, which set the namespace aside, and the namespace
was deleted. A resend of the write then created it again, with the deleted row. The bucket was sound. The same happened after the loss of a segment.

## Cause

A deletion moves the receipts of the unindexed log into an object of their own, and takes them from the replica. The replica of a namespace that is damaged or set aside has no log.
That was harmless while a namespace was set aside only after five minutes, which is as long as receipts last. [A backlog that does not fit](small_node_keeps_backlog.md) is set aside at once.

## Fix

Such a deletion lists the log, and reads it 16 MiB at a time for its receipts alone. It need not once the namespace has been unable to load for five minutes, or if nodes have been dying in it for as long.
Both tests were seen to fail without the fix, and to pass with it.

## Cost

The deletion of such a namespace takes a listing, and a read of its backlog. If those fail or outlast the request, it gets a 503, for at most five minutes.

## What failed

A receipt that cannot be read could only be made up for by refusing, for five minutes, either the deletion or every write with a key or a retry count. The first is the repair, and the second is the load that follows it. Neither was built.

## Attempts to break it

Someone else read the fix, and found nothing beyond what is left. It was not run.

Another broke it twice. [Its receipts could outgrow the node](deletion_outgrows_node.md), and [refused listings held it up for far more than five minutes](deletion_refused_for_long.md). Both are fixed.
On real processes, six deletions at once of a backlog of 255 MiB, with ids in its receipts, ended within 9 s on a node of 200 MiB, which stayed within that. In the simulation, a corrupt entry did not hide the receipt behind it.
Forged entries and a handover were only read about: a namespace that cannot be loaded is released, and never handed over.
