# One bad read of a seal made a sound namespace answer 500 for ever

- **Status:** fixed
- **Harm:** lost service
- **Test:** `one_bad_reply_for_a_seal_or_an_entry_fails_nothing`, `a_damaged_seal_can_be_put_back` in `testing/simulation/tests/scenarios/damage/log.rs`

## How it showed

One reply for a seal had a flipped bit, or the stored seal had and was put back. Every later owner said that an object was missing which was there, and `verify` passed.

## Cause

The unreadable seal was taken for an entry, so a second seal was put behind it. Later replays took that one as proof that the first had replaced an entry.

## Fix

Only entries, the head and the floor count against a seal, which also mends namespaces that are in this state. A head, a floor, an entry or a seal is read once more before it is called damaged.

Both cases that first showed it now pass.

## Cost

One more GET after a checksum has failed.

## What failed

Reading every damaged entry twice doubled what a replay of a wholly damaged log downloads. Only the first is read again.

## Attempts to break it

On a release build, 93 single wrong replies of 17 kinds left every namespace whole, and four gave one error each. A seal that is lost, and not misread, [let the old owner write](lost_seal.md).

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No wrong reply for a seal did lasting harm, but [one for an entry did](misread_entry_rules_out_head.md).
