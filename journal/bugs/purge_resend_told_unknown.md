# A purge's second resend is told that its outcome is unknown, though nothing has changed

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purges_second_resend_is_answered_as_long_as_nothing_else_has_changed` in `testing/simulation/tests/scenarios/repeats.rs`

## How it showed

A purge with a retry count of 1 and no key is applied, and comes again with a count of 2. `78f40ed8` answered that, and W19 in
[the promises](../../testing/promises.md) says that a resend which would change nothing gets a 200. The step had been deleted from its test,
and [a second reading](../retired-tests/README.md) put it back.

## Cause

A purge always counts as a change, so one that may be a resend was refused. `78f40ed8` had noted in its receipts which changes could be repeated, and that went with [the one rule](../one-rule-for-resends.md).

## Fix

All that a second purge can do wrong is to end history that came after the first. So one that may be a resend is applied if the namespace has no history. That needs nothing in the receipt, and is right for a new call too.
