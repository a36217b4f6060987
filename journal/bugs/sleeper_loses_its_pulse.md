# A node that was away for hours never served again if no peer was left

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_slept_for_hours_serves_again_though_its_last_peer_has_gone` in `testing/simulation/tests/scenarios/other_stores.rs`

## How it showed

By reading, and then in the simulation. One of two nodes was paused for two hours. The other then died, and the first woke. It refused every request, though the bucket was sound.

## Cause

The fix of [dead_pulses_stay](dead_pulses_stay.md) deleted its pulse. A process that misses its pulse may be [on a copy of the bucket](endpoint_leads_to_copy.md), and went on only if a peer vouched for the store.

## Fix

Before a pulse is deleted, its count is added to one object, `roster-retired`. If no peer can tell, a process that finds its latest count there goes on. That shows as much as the pulse itself did, and rests on no clock.
The test was seen to fail without the fix, and to pass with it, both for a pause and for a frozen clock.

## Cost

One more object, of at most about 40 KB, and a read and a swap of it in each hour that has dead pulses. It holds the latest 1,024, and earlier builds add nothing to it. A process whose count is not there is [stopped as before](lost_pulses_stop_the_cluster.md).

## Attempts to break it

Someone else led the sleeper to a copy of the bucket that was made while it slept, and that lacked a later write. After a pause of 30 s it acknowledged a write there, since the copy had its latest pulse.
After two hours it did so too if its peer had died, now by the record, and it refused if the peer lived. So this fix extends [that open bug](endpoint_leads_to_copy.md) to pauses of any length. It was kept, since no request tells that copy from an original whose other nodes have died.
By reading, `verify`, `doctor`, `adopt` and earlier builds list nothing that holds the new object.
