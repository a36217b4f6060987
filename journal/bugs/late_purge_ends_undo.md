# A late attempt at a purge purged again, and ended a week's history

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_late_purge_does_not_end_the_history_that_came_after_its_resend` in `testing/simulation/tests/scenarios/repeats.rs`

## How it showed

An independent tester of the clients delayed the first attempt of an SDK's purge, on `f7ab0146`. Its resend ran to the end, and the namespace was later deleted. The first attempt then got a 200, and `undelete` a 404.

## Cause

The owner dropped a purge's retry count, since a second purge used to undo nothing. But a purge also ends the history that undo needs.

## Fix

A purge is judged like every other change. Its resend is applied again only while nothing else has changed.

## Cost

A purge stores a receipt. An SDK's resend of one is told that its outcome is unknown if the namespace has changed or moved meanwhile.
