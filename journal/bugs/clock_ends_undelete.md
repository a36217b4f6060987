# One node's wrong time of day ended the time to undelete

- **Status:** fixed
- **Harm:** lost data
- **Test:** `no_wrong_clock_ends_the_time_to_undelete` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent tester of the known issues set a node's clock nearly 15 minutes off for a few seconds. `undelete` got a
404 after 25 s.

## Cause

Restore points were dated and expired by their owner's clock alone.

## Fix

Both go by the store's clock wherever the node's is over two seconds from it. A node knows it from the `Date` of the
replies to its PUTs, which costs no request. A store that sends none, such as a folder, leaves the node's clock in
charge.

We weighed counting by the namespace's age, as receipts do. That would keep each deleted namespace open for its whole
retention.
