# A gateway's 200 passed for an aborted upload, whose parts then stayed for ever

- **Status:** partly fixed
- **Harm:** broken promise
- **Test:** `the_note_of_an_upload_stays_if_its_abort_gets_a_forged_reply` in `crates/freshet/tests/cluster/gateway.rs`
- **Left:** A proxy's refusal that has the store's own form is believed. No fix is possible.

## How it showed

A proxy answered the abort of an unfinished upload with a maintenance page. The upload's note was deleted, so nothing led to its parts any more, which may hold rows that are to be purged. The case now passes.

## Cause

The reply to an abort was not checked.

## Fix

Only the store's 204, or its `NoSuchUpload`, counts. A forged 204 cannot be told from the store's, which has no content.

## Cost

None.

## What failed

Nothing else was tried.

## Attempts to break it

This was only read, and nothing was found. A store that answered an abort with a 200 would never be believed, and would keep its notes.
