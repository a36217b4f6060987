# Another change under a used `Idempotency-Key` got a 200, and was never applied

- **Status:** fixed
- **Harm:** lost data
- **Test:** `another_change_under_a_used_key_is_refused` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

An upsert, a delete, a legal hold and a deletion of the namespace were each sent under the key of an earlier upsert. Each got a 200 and did nothing. They now get a 422, and the case passes.

## Cause

A receipt held only the hash of the key, so any request with that key was taken for a repeat.

## Fix

The receipt also holds a hash of the operation, the API key and the decompressed body. A mismatch gets a 422 and changes nothing.
A receipt from an earlier build has no such hash, so a repeat of its key is judged like an SDK's resend: it gets a 200 if it would change nothing, and otherwise "outcome unknown".

## Cost

A SHA-256 of each keyed body, and a second inflation if it is compressed. 16 bytes more in each receipt, and a new stored variant. A resend must have the very same bytes.

## Attempts to break it

The case that showed it passes on a release build. By reading, a key that is used again for another namespace is applied there, as documented.
