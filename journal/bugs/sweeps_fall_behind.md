# Under a fast churn of names, deleted rows outlast their deadline

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** [the soak](../soak.md), with a fast churn
- **Test:** `sweeps_hurry_when_much_work_is_due` in `testing/simulation/tests/scenarios/many_names.rs`
- **Left:** With dozens of deletions a second for each node, some rows are still late. At ten, markers and receipts still pile up. A reminder in place of the marker would spare the vain visits, and was not tried. `the_rows_of_a_fast_churn_of_names_leave_the_bucket_by_their_deadline` is expected to fail.

## How it showed

Four nodes with `--purge-within 60s` deleted about 30 namespaces a second. After 12 minutes the bucket had 25,000 objects of
their logs, and more with each sample.

## Cause

A namespace that was released needs a visit to be purged, and a node made eight at a time, however many were due. Each
also keeps a marker for as long as it has receipts, and is visited in vain meanwhile.

## Fix

A sweep makes up to 64 visits at once, by how many are due. In the test, 144 objects then outlast the deadline, where 2,116 did.
The real nodes had 4,800 after 12 minutes. With 128 at once, the test still left 16.

## Cost

Cold openings share the node with those visits, and the oldest node took about 15 MB more.
