# A long query was cut off if it went through a third node, and one that stood still got its 503 late

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_long_query_is_answered_through_a_third_node`, `a_query_whose_reads_stand_still_gets_its_503_on_time` and `a_query_whose_owner_falls_silent_just_before_the_deadline_gets_its_503_on_time` in `testing/simulation/tests/scenarios/long_queries.rs`

## How it showed

In the simulation, after the fix of [long_cold_query](long_cold_query.md). A query that needed 16 s got a 503 while the link between its router and its owner was cut.
A query whose owner or whose reads had fallen silent was held for longer than the 12 s that it had been before that fix.

## Cause

The router asked the owner directly how far the query had come, though the query had gone by a detour. It first asked at 12 s, and then waited for the reply.
And when a silent read had failed and the query was tried again, the new attempt's first round of reads counted as a step.

## Fix

The router asks by the way that the query went, and first at 11 s. An attempt gets overtime only if it is 6 s old by the deadline. The bucket's client gives up a silent read after 5 s, so such an attempt has got some bytes.

## Cost

A long query that reaches its owner more than 6 s after it arrived, as during a takeover, gets a 503 at 12 s. Its resend is waited for.

## Attempts to break it

Someone else sent real nodes of `f357e41` a query that needed 40 s, and staged one event 14 s into it. It was answered rightly through its owner and through a router, after a pause of the owner for 0.4 s or of the router for 3 s,
and beside a delete of half its rows. It got a 503 within a second of its owner's being killed or paused for good, 3 s after the bucket was cut off, and 5.3 s after its reads fell silent.
When its owner got SIGTERM it [was cut off](slow_query_beside_a_stop.md) 18 s later. A detour through a third node was not run.
