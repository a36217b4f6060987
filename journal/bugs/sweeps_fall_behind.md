# Under a fast churn of names, deleted rows outlasted their deadline, and markers and receipts piled up

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** [the soak](../soak.md), with a fast churn
- **Test:** `the_rows_of_a_fast_churn_of_names_leave_the_bucket_by_their_deadline`, `a_name_that_has_only_receipts_left_is_not_opened_until_they_expire` and `the_receipts_of_a_released_name_go_on_time_though_no_node_lasts_for_their_window` in `testing/simulation/tests/scenarios/many_names.rs`
- **Left:** Beyond about 40 deleted namespaces a second, garbage stays past its deadline.

## How it showed

Four nodes with `--purge-within 60s` deleted about 30 namespaces a second. After 12 minutes the bucket had 25,000 objects of
their logs, and more with each sample. At two a second under faults, markers and receipts rose and fell by a quarter.

## Cause

- **A released namespace kept a plain marker for as long as it had receipts.** So each sweep opened it, which left a new marker, and each of those took two visits to remove. A name had three at a time.
- **Its receipts aged only during those visits.** The node remembered when it had first seen them, but a restart lost that. In the soak a tenth of them lasted for over 10 minutes, where 5 are needed.
- **A sweep made too few visits at once.** It planned eight rounds for the work that was due, and had time for six. And a marker that was left for an unanswered PUT waited behind all of those.

## Fix

A release leaves a reminder for when the receipts expire. A node that opens a namespace again adds the time for which it has known its receipts to the age, which the head saves.
It does not if there is a tail or a copy, since those may be newer.

A sweep plans four rounds, of up to 64 visits. It hurries only what is due, and counts an unanswered PUT as that.

## Cost

Such a release makes one more PUT. Cold openings share the node with the visits.

Under a `--purge-within` of less than ten minutes, the reminder lies further ahead than any purge's could. It may then come from a wrong clock, so it is still visited early, but after all other work.
A node still makes at most 64 visits at once, so some rate of deletions is too fast.
