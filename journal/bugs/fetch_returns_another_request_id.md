# The fetch of a deferred change was answered with the first request's id

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the core
- **Test:** `a_fetch_is_answered_with_its_own_request_id_if_it_has_one` in `testing/simulation/tests/scenarios/deferrals.rs`

## How it showed

A deletion was sent with one `x-request-id` and fetched with another. The fetch's reply had the first.

## Cause

A token carries its change's headers for the audit log, and those replaced the fetch's own.

## Fix

A fetch inherits the id only if it has none.
