# A purge's second resend is told that its outcome is unknown, though nothing has changed

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Send an `Idempotency-Key`, or make the call anew.
- **Test:** `a_purges_second_resend_is_answered_as_long_as_nothing_else_has_changed` in `testing/simulation/tests/scenarios/repeats.rs`
- **Left:** It is expected to fail. The purge has been applied once, and nothing is lost.

## How it showed

A purge with a retry count of 1 and no key is applied, and comes again with a count of 2. `78f40ed8` answered that, and W19 in
[the promises](../../testing/promises.md) says that a resend which would change nothing gets a 200. The step had been deleted from its test,
and [a second reading](../retired-tests/README.md) put it back.

## Cause

It came with [the one rule for resends](../one-rule-for-resends.md), and was not traced further. No SDK that sends only a count can purge.
