# A new follower said that a namespace did not exist, when its head and floor were lost

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_follower_does_not_take_a_namespace_without_a_head_and_a_floor_for_absent` in `testing/simulation/tests/scenarios/damage/followers.rs`

## How it showed

In the simulation, a pinned namespace lost both objects, and a follower restarted and could not reach the feed. It answered a query with a 404.

## Cause

A follower took a name with neither object for unused. Only a claim reads [the object under `names/`](missing_head.md).

## Fix

Whatever has had an owner has a head, so a follower that finds none passes the query on. The test, which stages that case, failed without the fix.

## Cost

None.

## Attempts to break it

Someone else read the fix, and found nothing. They staged no damage against it. Sound namespaces with followers raised no false alarm in [three upgrades under kills and pauses](../suspicions.md#a-cluster-of-two-builds).
