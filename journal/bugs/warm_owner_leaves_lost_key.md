# A follower that became the owner did not put a log entry's lost key back

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the core
- **Test:** `a_follower_that_becomes_the_owner_puts_a_lost_key_back` in `testing/simulation/tests/scenarios/damage/mirrors.rs`

## How it showed

One of an entry's two keys was lost, and the owner was stopped so that the next would write it anew. It did not.

## Cause

Only a replay repaired keys, and a follower has its tail without one.

## Fix

Five seconds into its tenure, such an owner looks at both keys of each inherited entry that is still not indexed, and repairs them (`owner/inherited_keys.rs`). That costs two small reads for each, and no request waits.
