# A copy's resend missed what was written between an undeletion and the next deletion

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_resend_has_what_was_written_between_an_undeletion_and_the_next_deletion` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

Seed 9000001799600001195, after about 11,000 fresh seeds. While an older SDK's copy was being resent, its source was deleted, undeleted, written and deleted again.
The last resend copied the state of the first deletion. That state did lie within the call, but a resend without a key is promised every write before it.

## Cause

A deletion leaves its last state for each unfinished copy, unless an earlier one has, since a copy must not move on to the next namespace of that name. After an undeletion it is still the same namespace.

## Fix

A deletion also leaves its state if the earlier one was of the same life, and the latest counts. The test failed without that.

## Cost

None: a deletion that can be undone keeps that state anyway.
