# A new copy that is deferred can get the rows of an abandoned copy's deleted source

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of resends
- **Test:** `a_new_call_that_is_deferred_in_place_of_a_429_copies_the_present_namespace` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

The TypeScript SDK gave up a copy, deleted the source, filled that name anew and copied again. It got a 200, and the copy
had the deleted rows and lacked the new ones. With the source only deleted it got the same, where a 404 is promised. The
Python SDK got the deleted rows when its new call met its key's rate limit. An earlier build copied a refilled source rightly.

The tested build deferred every change from JavaScript. Those are no longer all deferred, so it now takes a refusal.

## Cause

Only a retry count of 0 tells the source that a call is new. If that attempt is refused before the source hears of it, and
is deferred, the owner sees only the fetch of its token. That counts as a resend, and gets what the deletion left for the
abandoned copy, by the rule from [resend_copies_the_successor](resend_copies_the_successor.md).

## Fix

A copy from an SDK that can fetch is now always deferred, before any of its work begins. So the token's key is that of the whole call, and the copy is treated as one with a client's own key.

## Cost

One more round trip. A long copy is retried as often as the client allows, and no longer as often as the call asks.
