# For a second or two, a node that was led to an old copy of the bucket answered from it

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_follower_that_is_led_to_an_old_copy_of_the_bucket_answers_nothing_from_it` in `testing/simulation/tests/scenarios/damage/followers.rs`; `a_node_that_was_replaced_in_its_sleep_answers_nothing_when_it_wakes_on_an_old_copy` in `testing/simulation/tests/scenarios/other_stores.rs`

## How it showed

In the simulation, an endpoint was switched to a copy that was three seconds old. A follower that could not hear its owner probed the copy. An owner that had been paused and replaced, and had no peer left, found its own claim there. Both returned a deleted row until their next pulse.

## Cause

The [pulse](endpoint_leads_to_copy.md) was read before a change was acknowledged, but not by a probe, nor by the look at the head that follows a blind spot.

## Fix

Both now read it beside the head. Each test failed without the fix, and the cases that showed it give no stale answer.

A copy that has the node's latest pulse [cannot be told from the original](endpoint_leads_to_copy.md). And an owner whose clock stood still too has no blind spot. It was stale for up to two seconds, which is part of [what is left of an old roster](old_roster.md).

## Cost

One more GET for a probe or a look at the head. A node shares those, and makes at most 100 a second.

## Attempts to break it

Someone else read the fix, and found nothing. They staged no damage against it. Sound namespaces with followers raised no false alarm in [three upgrades under kills and pauses](../suspicions.md#a-cluster-of-two-builds).

Another deleted a probing follower's pulse in the simulation. It refused for two or three seconds, until a peer had vouched for the store, as a process without its pulse is meant to.
With writes of pulses throttled to one in 20 s, it answered every query. By reading, reads of the pulse that fail or hang do stop
probes and looks at the head, as they stop writes. That was not run.
