# A harmless request can be given up as deadly when two nodes are lost within five minutes

- **Status:** open
- **Harm:** lost service
- **Test:** `a_harmless_resend_outlives_its_owner_though_another_node_was_lost_a_minute_before` in `testing/simulation/tests/scenarios/given_up.rs`
- **Left:** If a node dies or is evicted while it has an SDK's resend, and another was lost in the last five minutes, the SDK raises an error where one more resend would have succeeded; so does any request that two lost nodes had. A new call succeeds at once. `a_harmless_resend_outlives_its_owner_though_another_node_was_lost_a_minute_before` is expected to fail.

## How it showed

In [the check from outside](../promise-checks.md), at `39865d3`. With a fault every few seconds, 11 of about 4,400 writes of SDK-like clients in one run were given up so, and 30 of about 3,800 in a `storm`. A split of the network or two pauses were enough, with no process dead.
A client that ignores `x-should-retry: false` is refused for 10 to 15 s, even after the faults have ended. Once that lasted into a rolling restart, which breaks promise L7. No answer was wrong, and nothing was lost.

## Cause

It came with the fix of [deadly_request](deadly_request.md). Nothing tells a router why a node left the roster, and a first attempt leaves no note of where it ran, so any recent loss stands in for its victim.

## Fix

None yet, and the old bug, in which one request killed every node, was worse. A note for each first attempt would end the guess, at several calls between peers for every request.
A node that returns under a new incarnation of the same process could also be taken off the count, since it did not die.
