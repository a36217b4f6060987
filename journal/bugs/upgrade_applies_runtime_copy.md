# In an upgrade, a new node applied Bun's copy of a write that an old node had applied

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the fixes
- **Test:** `a_deferred_resend_of_an_attempt_that_was_not_deferred_is_not_applied`

## How it showed

A connection to an old node broke. Bun sent the write again to a new one, and a deleted row came back.

## Cause

The copy was deferred, and only a deletion's fetch was judged by an earlier count of 0.

## Fix

Every fetch from such a runtime now is. So for five minutes after an upgrade, those runtimes need a key to write back bytes that an old node applied.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). The upgrade that it concerned is no longer made. The same check now guards a resend at the end of the upgrade to `format-8`.
