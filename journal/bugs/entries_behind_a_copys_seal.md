# The head and floor of a copy that was made under our owner got that owner's later entries collected

- **Status:** fixed
- **Harm:** lost data
- **Test:** `the_head_and_floor_of_a_copy_that_was_made_within_our_epoch_get_no_entry_collected` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`

## How it showed

In the simulation, the bucket was copied while an owner ran, and that owner acknowledged three more entries. A node on the copy took the namespace over, and deleted it.
Its head and floor were put over ours, and a sweep collected our entries.

## Cause

The entries had the stamp of a claim that both histories share, and lay before the head's position. So they looked like those that a deposed owner leaves behind its successor's seal.

## Fix

A head records where each claim found the log to end, and that slot was sealed. An entry in that very slot now rules the head out.

The test failed without the fix, and passes with it. It also has a copy that indexes the namespace and does not delete it.

## Cost

A listing reads such a slot only if its size is not a seal's. The bucket looks the same if it loses a seal and a deposed owner then writes into the gap. The owner that sealed the slot knows better, and goes on.
`a_recent_roster_does_not_make_up_for_a_lost_seal` now tests that. But by reading, until that entry is collected `verify` names it, and a later owner stops the namespace for [the manual repair](ruled_out_cannot_be_deleted.md).

## Attempts to break it

Like [any wrong head beside its own floor](wrong_head.md), this one is believed until a listing.

Someone else looked for a false alarm on a sound bucket, and found none. In 28 simulated stories, owners were killed, stopped, evicted, or paused with entries held back, twelve times each, amid pipelined writes, deletions and re-creations.
One write to the bucket in 20 lost its reply, and 3 in 100 landed late. `verify` ran after each fault, and named nothing. Twenty of the histories were checked and passed, and eight had too many orders for the checker to reach a verdict.
300 fresh seeds passed too. Two of them [reported a missing entry](deposed_claimant_raises_alert.md), which is an older bug.
By reading, a recorded end is sealed before its owner can save a head, or else is the start of an epoch that was not yet begun. No seal is ever collected, and `384653b0` records the same ends. No earlier build was run.
