# One deletion by the asynchronous Python SDK took effect twice, and erased acknowledged writes

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_deletion_whose_reply_is_lost_spares_the_next_namespace_of_that_name`, `test_no_late_copy_of_a_deletion_takes_the_next_namespace_of_that_name` in `tests/clients/resends/test_copied_deletions.py`

## How it showed

An independent tester of the clients found it on `ae91e24a`, with SDKs 3.1.0 and 1.21.0 and one broken connection. A namespace was deleted, another client created it again, and the same
`delete_all()` deleted that one too, in 20 of 20 tries. With one client alone, a delayed copy of the DELETE erased the write that followed the call, in 10 of 10.

## Cause

Nodes assumed that one call never sends a retry count twice. `AsyncTurbopuffer` uses aiohttp, which sends a DELETE again by itself if the connection breaks, as HTTP allows.
Both copies had the count 0, so the second passed for a new call. No other change uses a method that HTTP lets a client repeat.

## Fix

A deletion whose `X-Stainless-Async` header names that client may be a copy, so it always leaves a receipt. For five minutes, another with the same count deletes nothing.
If the first was applied, the second is told that its outcome is unknown. If the first found no namespace, the second must be sent again, which only a live SDK does.
Both tests fail on `ae91e24a`. In the tester's script, none of 20 namespaces is lost any more.

## Cost

That client [cannot delete one name twice in five minutes](second_deletion_told_unknown.md) without an `Idempotency-Key`. That is a new bug, but it raises an error and loses nothing.
Its deletion of a missing namespace takes a PUT, and leaves an empty head. Forwarded requests have a new optional field, so the fix holds only once both the router and the owner have it.
With `max_retries=0`, a deletion also gets a 503 if that name's deletion got a 404 or was refused in the last five minutes.

## What was tried first

Answering such a deletion with a 307 to an address that holds a random key would tell copies from calls, at no cost in refusals. That was built, and the SDK could not follow it:
its transport raises `RequestNotRead` on any redirected request that keeps its method. A 303 would turn the deletion into a GET, which a proxy that allows only reads would let through.

## Attempts to break it

An independent tester put a kill, a stop, a pause or a full restart between the two copies, on a release build. All 72 namespaces survived. Through a router of `ae91e24a` the copy still took effect.
