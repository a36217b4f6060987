# For a day after a deletion under a revoked key, the name refuses new keys that have no count

- **Status:** open
- **Harm:** lost service
- **Workaround:** Send `X-Stainless-Retry-Count: 0` with a new key's first attempt, as the SDKs do.
- **Found by:** an independent tester who checked records against the promises
- **Test:** `a_new_key_is_served_after_a_deletion_under_a_revoked_key` in `testing/simulation/tests/scenarios/revoked_twins.rs`
- **Left:** If a namespace with unindexed writes is deleted while its customer's key is revoked, then for a day a change gets a final 503 if it has a new key and no retry count, or a count above 0. Nothing is lost.

## How it showed

A fault run with revocations (seed 810017) had 13 such refusals.

## Cause

A write's receipt is in its log entry until that is indexed, and the whole entry is under the customer's key. A deletion that cannot read it [leaves a gap](revoked_log_is_never_digested.md), and any key may be one of those that are missing.

## What was weighed

None of these was built.

| Option | Why not |
|---|---|
| Store each entry's hashes outside the key too | It takes another object, or a floor that grows, before each acknowledgment. That changes how a write commits. |
| Fill the gap once the key is back | The log would have to outlast the deletion and any purge, and the key may never return. |
| Refuse the deletion until then | A customer who has left could never be erased. |
| End the gap after five minutes | It used to, and a later resend brought a deleted row back. |
