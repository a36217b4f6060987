# An owner merged another cluster's floor into its own, and its sound log then looked too short

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_owner_takes_nothing_from_another_clusters_floor_into_its_own` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

In the simulation, the floor of a namespace that was being written was replaced by that of another cluster, whose log was longer. Later owners answered 500, and `verify` named a missing entry that had never existed. Nothing pointed to the floor.

## Cause

An owner that loses a swap of the floor merges what it finds. It kept the further position, and put its own origin and claim to it.

## Fix

A floor of an earlier revision is replaced, and not merged, if it has another origin, or if another claim says that it wrote in our epoch. One of a later revision keeps its origin and claim, so the error names it. The test failed without the fix.

## Cost

None.

## Attempts to break it

Someone else read the fix, and found nothing. They staged no damage against it. Sound namespaces with followers raised no false alarm in [three upgrades under kills and pauses](../suspicions.md#a-cluster-of-two-builds).
