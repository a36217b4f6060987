# An owner that believed an old head folded and deleted entries that the true head needed

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_owner_that_believes_an_old_head_deletes_nothing_that_the_true_head_needs` and `an_owner_notices_an_old_head_as_soon_as_it_would_delete_what_it_inherited` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`

## How it showed

It was found by reading the fix to [later_entries_collected](later_entries_collected.md). In the simulation, a head went back together with its floor. The next owner folded the old head's log and deleted it.
The true head needed those entries too, so putting it back no longer repaired the namespace. A merge does the same to a segment that both heads name.

## Cause

Only orphans waited for a listing. What an owner had replaced itself was deleted on the word of its own head.

## Fix

Before an owner first deletes an object of an earlier epoch, it lists the namespace in the background and [holds the objects against the head](wrong_head.md). That goes on after a release or a handover.
If the listing fails, the garbage waits. If it rules the head out, the garbage stays, and the floor is made to refuse every head. No request waits for that listing.

Both tests failed without the fix.

## Cost

An owner that deletes anything which it inherited makes one listing, reads the head and the floor, and reads the last entry of an epoch if the head does not confirm it. While listings fail, such garbage stays.

## Attempts to break it

Someone else wrote a case for real processes, in which 42 heads go back by one to three claims and are then used in seven ways. The old build deleted entries in 12 of them.
With this fix, and with a claim's [look at its epoch's first slot](wrong_head.md), none was deleted. That look alone stops those cases, so only the simulation has tested the listing.

In the simulation, a third person deleted an inherited namespace while every listing failed, and then stopped its owner. Once listings worked, the rows were purged within the deadline. While they fail, the rows stay, as the cost says.
