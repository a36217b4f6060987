# A deadly request can kill a third node if its first resend comes late

- **Status:** partly fixed
- **Harm:** crash or hang
- **Found by:** a reader of [another fix](innocent_resend_refused.md)
- **Test:** `a_first_resend_that_comes_seconds_after_its_victim_was_replaced_kills_no_third_node` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** If the first resend reaches a node over 30 s after the first attempt killed one, three nodes die, and not two. The official SDKs pause for less. `a_first_resend_that_comes_a_minute_late_kills_no_third_node` is expected to fail.

## How it showed

By reading, and then in the simulation, with seven nodes that start again as soon as they die. A copy that was staged as deadly was first
resent 8 s after its first attempt, and killed three. That breaks promise L22. No deadly request is known.

## Cause

A first attempt leaves no note of where it ran, so a node that died in the 30 s before the resend stands in for its victim.
To refuse fewer harmless requests, `f2de105b` left out any node that had been replaced 2 s before the first resend. It took that resend
to follow the failure within 2 s, which a client with its own back-off, a slow proxy or a paused client does not do.

## Fix

That rule is undone. It cannot be mended, since nothing in a resend says when the attempt before it failed: a prompt resend of a harmless request and a late one of a
deadly request look the same. The test fails with the rule, with three nodes dead, and passes without it.

## Cost

A harmless resend is [given up](innocent_resend_refused.md) again if its node dies within 30 s of another that could have had its first attempt, though that one is back.
The SDK raises an error, and a new call succeeds. That is the lesser harm, since a third death falls on every tenant.

Two optional fields of the witnesses' messages are gone. A build that has them rules no death out when they are absent.

## What failed

The 30 s were five minutes at first, and harmless requests were then refused for deaths long past. `a_harmless_resend_outlives_its_owner_though_another_node_was_lost_a_minute_before`
guards against that. A note for every first attempt would end the guess, at several calls between peers for every request, and was not built.
