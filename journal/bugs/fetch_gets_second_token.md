# A fetch that was turned away could be deferred again, under a new key

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester
- **Test:** `a_fetch_that_is_turned_away_gets_no_second_token` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

A fetch with `Prefer: respond-async` met a limit, and got a 202 whose token had a new key and no body. The Python SDK leaves that header off its fetches.

## Cause

The fetch had all the headers of a first attempt.

## Fix

No request that has a token is deferred.
