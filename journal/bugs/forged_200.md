# A gateway's bare 200 passed for a saved write

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_bare_200_with_a_tag_is_not_a_saved_write` in `crates/freshet/tests/cluster/gateway.rs`; `a_reply_is_evidence_only_if_it_names_a_digest_of_the_body` in `crates/bucket/src/digest.rs`
- **Left:** A proxy's reply that has the store's own form is believed. No fix is possible.

## How it showed

A proxy answered the log's PUT with an empty 200 and an ETag of its own. The batch was acknowledged, and was gone after a crash. The case now passes.

## Cause

Any strong ETag was taken for the store's.

## Fix

A PUT counts only if its reply names a digest of its body. Otherwise the object is read back and compared, and a difference leaves the outcome unknown. That is decided for each reply, so nothing
has to be learnt about the store. After an upload in parts, the object's size is read back.

## Cost

One more GET for each upload in parts. On a store whose replies name no digest, one more GET of the whole object for each PUT, which doubles the time of a write. S3 under KMS is such a store unless
`AWS_CHECKSUM_ALGORITHM` is set.

## What failed

Nothing else was tried.

## Attempts to break it

Forged replies to an upload's parts and to their joining make it fail, which now has a test. By reading, a forged reply to a copy is caught when the copy is checked. A forged reply to an abort passed: see [forged_abort](forged_abort.md). Its test fails with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No forged reply lost a write, even if the reading back failed or lied.
