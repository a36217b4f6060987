# A session token that the store echoed reached the log

- **Status:** fixed
- **Harm:** security
- **Test:** `a_token_that_the_store_echoes_is_in_no_error` in `crates/bucket/tests/bucket/quirks.rs`

## How it showed

An independent tester of keys and the audit log found it. A mock of S3 echoed the session token in an `ExpiredToken`
error, and it was in 79 lines of the log.

## Cause

The store's errors were logged whole.

## Fix

The request's token and signature are removed from an error's body as it arrives. An echo in another encoding is not
recognised.

The test was written with the fix, and was not seen to fail without it.

## Cost

None.
