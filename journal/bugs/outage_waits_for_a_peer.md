# In an outage of the bucket, requests waited for seconds if their owner was silent too

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `in_an_outage_no_request_waits_for_an_owner_that_is_silent_too` in `testing/simulation/tests/scenarios/spreading.rs`

## How it showed

In [the check from outside](../promise-checks.md), in the profile `long`. A node was killed and restarted during an outage. For as long as that lasted, the others held requests for its namespaces for 2 to 5 s, against promise L10.

## Cause

A router looked for an outage only after an attempt had failed. Nobody can be evicted without the roster, so it kept calling the old owner's address, where the new process holds each peer's call for 3 s while it tries to join.

## Fix

In an outage, a router sends a request to another node only if that answers a probe within 250 ms. Otherwise it refuses the request, having sent nothing.
The fault that first showed it, dealt again to a debug build, now holds L10 in all of 3,005 checks.

## Cost

Each attempt takes the lock of the process's membership once more. A node that is cut off from the bucket makes one more call between peers for each request, and refuses those whose owner is slow to answer it.
