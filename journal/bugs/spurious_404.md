# After one false 404 for a head, a delete got a 200 and deleted nothing

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_delete_is_applied_although_the_head_was_once_said_to_be_absent` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

The store said once that a head was absent. A write of `deletes` was answered as for a namespace that does not exist.

## Cause

One reply was the only evidence that the name was unused.

## Fix

The [floor](wrong_head.md) is read beside the head. If it exists the head is read again, and is damage if it is still absent.

The case that first showed it now passes.

## Cost

That of floors.

## Attempts to break it

On a release build, 15 false 404s, for heads, entries, seals, receipts and segments, gave no wrong answer and one error.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No false 404 for a head lost a delete, but one for an entry [misled a follower](probe_ends_too_soon.md).
