# After an undeletion, a deleted row stayed for a second retention

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_write_straight_after_an_undeletion_does_not_keep_a_deleted_row_for_a_second_retention` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent tester of holds and purges undeleted a namespace near the end of its retention, and wrote to it at once.
A row that had been deleted before stayed for another retention.

## Cause

The write left a restore point of the segments as they had come back, before they were rewritten.

## Fix

After an undeletion or a copy has brought rows that are past their time to purge, writes wait for the rewriting if there
is a retention. Each gets a 429 after 15 s. Queries do not wait. A change of owner, the lack of an indexer or the
passing of an hour ends the wait, as a fault or slow rewriting lengthens the deadline anyway.

Holding back only the folds failed, since a merge that is published after a write leaves a point too.
