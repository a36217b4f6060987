# An SDK that loaded the same rows again within a day got a final error after each 429

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of digests
- **Test:** `a_repeat_is_applied_though_its_first_attempt_never_arrived`

## How it showed

The Python SDK loaded 40 batches again after 320 s, under backpressure. Three of its calls ended as "outcome unknown".

## Cause

It came from [a fix](upload_outlasts_receipts.md). A repeat was deferred only while its receipt lasted, but its resend is
refused for a day.

## Fix

Before an owner gives such a first attempt a 429, it looks in the digests, and has it deferred if they have it.

## Cost

A few reads for each such 429. A reload that needs a resend for another reason still gets that error.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). A current SDK's resend is now deferred too, and is never looked up in a digest.
