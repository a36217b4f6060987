# One deleted row that was due to be purged ended the time to undelete

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_overdue_purge_does_not_shorten_the_time_to_undelete` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent tester of holds and purges deleted an idle namespace under a short `--purge-within`. Five seconds later
`undelete` got a 404. A tester of the known issues did the same to a namespace whose backup was taken during a purge
(`restored_cannot_be_undeleted`).

## Cause

The time to undelete was what the oldest deleted row had left of three quarters of its time to purge, which could be
nothing.

## Fix

The time is always whole. A deletion has the rows that would outlast their deadline rewritten at once, and gets a 429 if
that is not done in 15 s. The first fix went on after five seconds, and so let those rows stay past their deadline.
`a_deletion_is_refused_until_overdue_rows_are_rewritten_so_that_they_keep_their_deadline` shows that. With no indexer in
the cluster a deletion does not wait, since the deadline then counts from an indexer's return.
