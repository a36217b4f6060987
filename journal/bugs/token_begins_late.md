# An SDK's call that had raised an error could still be applied for four minutes

- **Status:** partly fixed
- **Harm:** broken promise
- **Test:** `a_late_fetch_undoes_nothing_but_is_applied_beside_writes_of_other_rows`, `a_fetch_is_late_as_soon_as_its_own_timeout_has_passed`, `a_late_fetch_undoes_nothing_that_an_earlier_owner_did_after_its_call_was_given_up`, `a_token_can_begin_its_change_after_one_timeout_but_not_much_later` in `testing/simulation/tests/scenarios/deferrals.rs`
- **Left:** A held fetch that arrives within 5 s of its 202 and within its own timeout, as `a_held_fetch_undoes_nothing_however_soon_it_comes` shows. It is the same as a live call that races with another client's write of that row, so to refuse it would fail ordinary calls.

## How it showed

[A tester](../testers-of-format-8.md) held a fetch back until its call had failed, deleted the row, and let the fetch through. The row came back.
A token could begin its change for as long as its receipt was sure to outlast it, which has nothing to do with how long its client waits.

## Fix

A token begins a change for 75 s. It is answered from its receipt for five minutes, as before. Sixty seconds would be too few: an SDK whose fetch is
lost waits for that long, pauses for up to 8 s, and only then fetches again. A copy in the background keeps its four minutes, since nodes resend that themselves.

Within those 75 s the outcome of a call that raised is still unknown. No server can tell a held fetch from the SDK's own next one.

## A second fix

Narrowing the time left the harm. Now a fetch that comes over 5 s after its 202, or after its own timeout, [undoes nothing](../sealed-calls.md#a-late-fetch): it gets a final 503 if a row that it would change has changed since.

A tester showed that [it refused too much, and too little after a restart](late_fetch_is_misjudged.md). It costs 12 bytes for each row written in the last 100 s, and fails an SDK's own late retry if another client has written one of its rows. A fetch that arrives sooner, for a call that had no retries, is still applied. So is one whose row was followed by a million others.
