# Early refusals had no request id

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_early_refusal_has_a_request_id` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of keys found it. A valid key's 403, 400 and 429 had no `x-request-id`, and their records no
`request_id`.

## Cause

Only a request that was served drew an id.

## Fix

A refusal draws one too, and a record cannot be made without.

## Cost

None.
