# Each attempt to start a copy in the background was a new copy

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_late_attempt_to_start_a_copy_does_not_undo_its_deletion`, `an_sdk_that_loses_a_reply_to_its_start_gets_a_token_for_the_same_copy` and `no_copy_starts_under_the_key_of_another_request` in `testing/simulation/tests/scenarios/background_copies.rs`

## How it showed

Independent testers found three ways. A delayed first attempt brought back a copy that had been deleted
(`late_start_undoes_deletion`). After one lost reply, the SDK was told of a 400 for a copy that was made
(`background_copy_twice`). And a start under the key of another request was not refused
(`started_copy_ignores_used_key`).

## Cause

No owner judged a start. Each attempt got a key of its own, and lost its retry count.

## Fix

A start is judged by its client's key or count, and leaves a receipt. The first attempt of the SDKs for Python and
TypeScript is always deferred, as a deletion is, so that every fetch gives a token for one copy.

## Cost

A further round trip for those SDKs. After a lost reply, another client without a key is told that the outcome is
unknown.
