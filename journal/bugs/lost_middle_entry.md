# One lost log entry silently ended the log, and the acknowledged entries after it were deleted

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_entry_that_is_lost_anywhere_but_at_the_end_is_damage_even_without_a_floor`, `any_run_of_lost_entries_is_damage_and_can_be_put_back`, `entries_beyond_a_gap_that_was_sealed_by_mistake_are_kept_and_reported`, `a_follower_whose_owner_is_gone_does_not_take_a_lost_entry_for_the_end_of_the_log` in `testing/simulation/tests/scenarios/damage/log.rs`

## How it showed

The bucket lost the fourth of ten entries, and the owner crashed. Queries got a 200 without seven writes, a sweep deleted the six sound entries, and `verify` then passed.

## Cause

A replay read the log in windows, and looked for evidence of a loss only within one. An empty slot at a window's end had nothing after it, and was sealed.

## Fix

A replay seals an empty slot only once it has read the 26 slots after it, which is more than an owner has in flight. Longer runs of lost entries are caught by the [floor](wrong_head.md).
Should both fail, a sweep reads the last entry beyond a seal before it discards any, and keeps them and raises the alert if that one was committed. `verify` looks beyond a seal likewise.
A follower that probes the log refuses if the head or the floor says that its empty slot was filled.

The case that first showed it now passes.

## Cost

26 more GETs in each round trip that a takeover spends on the last epoch, and none after a tidy release.

## What failed

Looking beyond every epoch's end, sealed or not, made seven times the GETs. With 400 namespaces opening at once on a busy machine, queries ran out of time.

## Attempts to break it

A long run of lost entries made `verify` [report an outage](verify_times_out_in_a_gap.md), and the loss of a seal [let the old owner write](lost_seal.md). The stories of damage pass under seven seeds.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No owner missed a loss, but [a follower did](probe_ends_too_soon.md) if the floor had gone back too.
