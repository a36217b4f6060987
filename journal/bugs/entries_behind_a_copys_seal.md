# The head and floor of a copy that was made under our owner got that owner's later entries collected

- **Status:** fixed
- **Harm:** lost data
- **Test:** `the_head_and_floor_of_a_copy_that_was_made_within_our_epoch_get_no_entry_collected` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`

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
`a_lease_that_is_still_valid_does_not_make_up_for_a_lost_seal` now tests that. But by reading, until that entry is collected `verify` names it, and a later owner stops the namespace for [the manual repair](ruled_out_cannot_be_deleted.md).

## Attempts to break it

Like [any wrong head beside its own floor](wrong_head.md), this one is believed until a listing. Nobody else has tried yet.
