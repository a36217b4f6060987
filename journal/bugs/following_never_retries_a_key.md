# A following backup never tried a refused key again

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_key_that_was_refused_is_tried_again` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

A customer's key was disabled for a few seconds. Its namespaces stayed `NOT BACKED UP` until the command was restarted.

## Cause

The outcome of a key's trial was kept for as long as the lock, which for an ordinary backup is minutes.

## Fix

Each round forgets the refusals. To forget them at once would have had every namespace under a revoked key repeat the trial, which rewrites one object.

## Cost

One PUT in five seconds at most, for each key that is refused.
