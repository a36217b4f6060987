# A late resend was applied five minutes after a higher count had found nothing to do

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester who checked records against the promises
- **Test:** `a_resend_is_refused_long_after_a_higher_count_has_found_nothing_to_do` in `testing/simulation/tests/scenarios/revoked_twins.rs`

## How it showed

A deletion's attempt with a count of 1 was held up, and the next got a 404. The namespace was then created. The held attempt arrived 310 s later, and deleted it.
A deletion by filter and the lifting of a hold did the like.

## Cause

Only the receipt of a change reached a digest, unless it had a key.

## Fix

That of any count above 1 now does, [as after a 424](twin_refused_by_key_is_applied.md#fix).

## Cost

For a day, a new call of the same bytes gets a 409 if it needs a resend, is not deferred, and would change something.
