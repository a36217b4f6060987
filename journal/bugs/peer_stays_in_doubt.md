# After an ordinary outage a sound node stayed in doubt for ever, so it caught no copy

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_cluster_that_comes_back_on_its_own_store_goes_on` in `testing/simulation/tests/scenarios/absences.rs`. No process is in doubt any more, since [the inquiry has gone](../one-proof.md#the-inquiry)

## How it showed

An independent tester of [the fix for a misled node](misled_node_stops_sound_ones.md) found that it caused this. The bucket came back for one of two nodes 3 s before the other. Later the other was paused, woke on a copy,
and acknowledged writes there, in 4 of 4 runs. The inquiry after a pause had stopped that before.

## Cause

A member says no to an inquiry only once someone has vouched for its own store. It asked only once, when its peer could not yet read the bucket.

## Fix

While nobody has vouched, it asks again every 5 s. No change waits for those inquiries. The test failed without the fix.

## Cost

A PUT and a DELETE every 5 s for a member that has peers of which none can vouch, as while they all run an earlier build.

## Attempts to break it

The tester who found it reran the case with the fix, and no write was lost in 3 of 3.
