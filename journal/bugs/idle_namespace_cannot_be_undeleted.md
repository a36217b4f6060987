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

The time is always whole. A deletion waits up to five seconds for rewriting that is due. If that does not suffice, those
rows can outlast their deadline by the time to undelete. We chose that over losing the live rows.
