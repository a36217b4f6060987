# For a day after a deletion under a revoked key, the name refuses new keys that have no count

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester who checked records against the promises
- **Test:** `after_a_deletion_under_a_revoked_key_new_keys_are_served_and_old_ones_get_their_first_answer` and the others in `testing/simulation/tests/scenarios/revoked_deletions.rs`

## How it showed

A fault run with revocations (seed 810017) had 13 such refusals.

## Cause

A write's receipt is in its log entry until that is indexed, and the whole entry is under the customer's key. A deletion that cannot read it [leaves a gap](revoked_log_is_never_digested.md), and any key may be one of those that are missing.

## What was weighed

None of these was built at the time.

| Option | Why not |
|---|---|
| Store each entry's hashes outside the key too | It takes another object, or a floor that grows, before each acknowledgment. That changes how a write commits. |
| Fill the gap once the key is back | The log would have to outlast the deletion and any purge, and the key may never return. |
| Refuse the deletion until then | A customer who has left could never be erased. |
| End the gap after five minutes | It used to, and a later resend brought a deleted row back. |

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). This is now the stated rule, and a count of 0 no longer gets a key past it, since that let a used key bring a revoked row back. Current SDKs with no key, plain clients and the tools are served.

## Fix

The refusal failed two more fault runs, and the first option above was built after all: each entry under a key has [an outline](../outlines.md) outside it.
Each of its six parts has a test that was seen to fail without it.

## Cost

One more small PUT for each entry under a customer's key, and about 3 ms a write. An entry that lacks its outline still leaves a gap.
