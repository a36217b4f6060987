# A witness that was away holds a request's old note against it

- **Status:** open
- **Harm:** lost service
- **Test:** `the_death_of_a_node_that_had_answered_is_not_held_against_a_request` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** If a node is paused or cut off while an SDK's resend is answered, and nodes die in the next five minutes, a further resend of the same bytes can be given up as deadly, with a final 503. Nothing is lost or applied twice.

## How it showed

In [the check from outside](../promise-checks.md), in `starved` 463927 at `f0e6a48`. A resend of a branch got a 200 while one node was paused for 35 s. Another node was killed 7 s after that answer.
A late resend, 2 s after the paused node woke, was told that two nodes had died with it. That breaks the check's rule for promise W4.

## Cause

By reading, witnesses are told once that a request [has been served](innocent_resend_refused.md), and one that misses the message keeps its note for five minutes. If the noted node then dies, it counts as a victim.
The record does not show which notes the witnesses held, so the test stages this cause and not that run. With the witness left connected, its resend is answered.

## Fix

None was tried. The router could repeat its message, or a witness could drop its notes when it is evicted. The second would let a deadly request kill more nodes.
