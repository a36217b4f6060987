# `verify` called a lost digest a lost past, whose remedy destroyed the real one

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of stored and deleted data
- **Test:** `a_digest_that_is_lost_or_cut_short_is_reported` in `testing/simulation/tests/scenarios/damage/verifying.rs`

## How it showed

One object under `digests/` was lost. The verdict was `some of its past is lost`, for which the manual advises a purge. That removed a sound past, and mended nothing.

## Cause

Both kinds of loss were put in one list.

## Fix

It has a verdict of its own, which says what is refused, until when, and that no purge helps.

## Cost

None.
