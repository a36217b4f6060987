# Groups and the recall call returned rows that were not logged

- **Status:** fixed
- **Harm:** security
- **Test:** `the_ids_in_groups_aggregates_and_ground_truth_are_logged` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

An independent tester of keys and the audit log found it. `group_by` of the id and a text returned 500 rows' worth, with
no id in its record and no byte billed. In recall_returns_rows_unaudited, another tester got ids from the recall call's
ground truth.

## Cause

Only ranked rows counted as returned.

## Fix

A group counts as a row. Groups' keys, and the values of `Min`, `Max` and `Distinct`, are billed. Those that are the id
are listed, under whatever label. The recall call's record lists its ground truth.

## Cost

Those values are now billed. An id inside an expression is billed, but not listed. The recall call's reply has no
`billing`, so it still bills nothing.
