# A purge never ended while its name kept being replaced or deleted

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients' records under faults
- **Test:** `a_purge_ends_though_its_name_keeps_being_replaced_or_deleted` in `testing/simulation/tests/scenarios/replacements.rs`, and `a_purge_goes_on_through_a_deletion_but_vouches_only_for_an_earlier_one`

## How it showed

With a replacement every 25 s, the purged row left the bucket after 34 s, and `is_purging` was still true after 240 s. That probably explains the third of all purges that were unfinished in runs under faults.

## Cause

`Head::clear` put a running purge back to its first stage, so that it would cover the rows that were deleted now. A purge takes longer than `--grace`.

## Fix

A purge covers what was deleted before it was asked for, and keeps its stage. The head notes that the name has had rows since, and such a purge gives no `purged_at`.

It does begin again when rows may come back from before it: in a restore, in a copy of the name's own past, and in the undeletion of a state that was not yet rewritten. The first wrong guess was to tell those by the dates of their hidden rows. A copy that was staged before the request has ordinary dates.
So a loop of restores, or of copies of its own past, can still prolong a purge.

## Cost

Under a retention of 0, a deletion during a purge used to be purged with it. It now needs a request of its own for `purged_at`, which `freshet erase` makes anyway.
