# A lone process that was frozen with its clock serves rows under a revoked key

- **Status:** open
- **Harm:** security
- **Found by:** an independent tester of storage
- **Test:** Expected to fail: `a_lone_node_that_was_frozen_with_its_clock_serves_no_row_a_minute_after_a_revocation` in `testing/simulation/tests/scenarios/failing_versions.rs`
- **Left:** All of it.

## How it showed

`freshet serve` was frozen for 70 s with its steady clock, and the customer's key was revoked meanwhile. It served rows from 72 to 79 s after the revocation, where a minute is promised.

## Cause

By reading, [the key's lease](../key-leases.md) runs on the steady clock, and a node learns that this stood still only from a peer or an eviction.

## Fix

None was tried. It could count as a pause when the time of day, or the store's `Date`, has run ahead of the steady clock.
