# The router resent a deadly request until every node was dead

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_router_sends_a_request_that_has_killed_two_nodes_to_no_third` in `testing/simulation/tests/scenarios/deadly_requests.rs`. An SDK's resends to other routers are [no longer followed](../deadly-requests.md).

## How it showed

Each node that spent time on one query was killed, as a lack of memory would do. The router sent the query on, and all four nodes were dead within 3 s. The case now passes: two die.

## Cause

Reads and writes with a key were resent until their deadline, whatever became of the nodes that had them. The SDKs then resend four times more, perhaps through other routers.

## Fix

A router gives a request up once two nodes that took it have left the roster without a reply, and answers 503 with `x-should-retry: false`. While two such nodes are silent but still members, it waits.

For the SDKs' resends, the router first tells the namespace's four best-ranked nodes where the resend is going, and takes that back after the reply. A note whose node is dead, together with
[a likely earlier victim](innocent_resend_refused.md), makes every router refuse a further resend of that request. That also works when the router is itself the node that dies.

This only contains the harm. A client that sends the request anew, as a first attempt or over 10 s after it was told to stop, can kill two more. So the cure is still that no request kills a node.

## Cost

Nothing for a first attempt, and one probe for a hedge or a resend. A resend that has a retry count costs up to nine more small calls between peers, and waits up to 250 ms each for a witness or a node that is silent. An innocent request fails if two of its nodes die
with it in turn, or if a resend of it is running on a node that dies within 30 s of another that could have had its first attempt. There is one new message between nodes.

## What failed

At first every node that gave no reply was counted. When a quarter of 256 nodes lost power together, innocent queries went to two that were dead already, and were refused. So each attempt
after the first goes with a probe, and its node counts only if it answered that.

Refusing resends for five minutes left an innocent, persistent client stuck in 5 of 124 seeds. So a note now lasts only 10 s beyond the first refusal.

Two simpler designs were thought through and dropped. A table in each router misses resends that come to another. Refusing the request's hash for some minutes would, after two unrelated deaths, refuse
a common query to everybody.

## Attempts to break it

With followers, hedges got round the rule, and one call of an SDK killed more than two replicas. A hedge could kill the router together with another node and leave no note, and a resend could run on two nodes at once. Now a first attempt whose hedge lasts 50 ms, and runs on the router too, is noted with the witnesses, at up to eighteen small calls. A resend is not hedged, so it may wait for a slow replica. See `a_hedged_query_kills_no_third_replica`.

Cut links were only read: they make a request wait, and give it up only once those nodes are evicted. The body that once killed its nodes now gets a 400. The first two tests fail with the fix taken out, with seven and five nodes dead.
On a release build from before these attempts, the case that first showed it passes.
