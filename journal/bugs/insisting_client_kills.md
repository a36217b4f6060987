# A client that never stops resending a deadly request keeps killing nodes

- **Status:** open
- **Harm:** crash or hang
- **Found by:** a tester of [another fix](innocent_resend_refused.md)
- **Test:** Expected to fail: `a_client_that_never_stops_resending_kills_no_third_node` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** Since [the witnesses were deleted](../deadly-requests.md), only what one router sees of one attempt counts. So each resend of a request that can crash a node kills up to two more.

## How it showed

A client that ignored `x-should-retry: false` killed a node every 11 s, with a request that was staged as deadly. The official
SDKs stop, and no deadly request is known.

## Cause

A request's notes expire 10 s after it is given up, in case it was harmless.

## Fix

The 10 s double each time that the same request is given up again, until it has been served. In the first test, at most
10 nodes die in 280 s, where 25 did. A witness that restarts begins at 10 s again.

## Cost

A harmless request that is given up twice is held for 20 s. A witness remembers up to 10,000 more fingerprints.

## What failed

To keep the notes for good would shut [harmless requests](innocent_resend_refused.md) out for good: the cluster sees the same in both cases, and
`a_client_that_insists_after_five_refusals_is_held_until_its_request_may_be_sent_again` requires the very attempt that the expected failure forbids.
Only running a suspect in a process of its own could tell the two apart.
