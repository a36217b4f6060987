# An SDK's copy that ran for over four minutes ended as "outcome unknown"

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the clients
- **Test:** `a_deferred_copy_can_outlast_its_token_but_an_old_token_begins_no_other` in `testing/simulation/tests/scenarios/deferrals.rs`

## How it showed

A copy over a slow link, with 30 retries allowed, failed for good after 386 s. That was seen once. A tester of the fixes then repeated it (`long_copy_never_ends`).

## Cause

The copy was deferred, and a token applies nothing after four minutes, since its receipt could have ended.

## Fix

An old token may finish the copy that is still under way with its key. It begins no other.
