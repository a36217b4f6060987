# A client that never stops resending a deadly request keeps killing nodes

- **Status:** open
- **Harm:** crash or hang
- **Found by:** a tester of [another fix](innocent_resend_refused.md)
- **Test:** `a_client_that_never_stops_resending_kills_no_third_node` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** All of it.

## How it showed

A client that ignored `x-should-retry: false` killed a node every 11 s, with a request that was staged as deadly. The official
SDKs stop, and no deadly request is known.

## Cause

A request's notes expire 10 s after it is given up, in case it was harmless.

## Fix

None was tried. To keep the notes would refuse [harmless requests](innocent_resend_refused.md) for as long. Only running
a suspect in a process of its own could tell the two apart.
