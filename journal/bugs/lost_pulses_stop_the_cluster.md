# A cluster that loses every pulse stops until a process is started

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_cluster_whose_pulses_were_all_deleted_serves_again_by_itself` in `testing/simulation/tests/scenarios/other_stores.rs`

## How it showed

It is the cost of the fix to [endpoint_leads_to_copy](endpoint_leads_to_copy.md), and was seen there on real processes. With a single process, one object is enough.

## Cause

A process that misses its pulse serves nothing until a peer that has its own vouches for the store.

## Why it stayed at first

Take a copy of the bucket without the pulses, and lead every process to it. Or delete the pulses from the original at that same moment. Every later request gets the same reply in both cases, so the processes
do the same in both. If they go on, then in the first case they acknowledge writes that the original never gets, which `a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops` forbids. Lost data is worse, so the fix stays.

A second pulse under another prefix would only change which objects must be lost, and would double the PUTs of an idle cluster. It was not built.
The one way in which the cluster [brought this on itself](sleeper_loses_its_pulse.md) is fixed.

## Fix

[The inquiry has gone](../one-proof.md#the-inquiry). A process writes its pulse anew once it has read a sound roster. The price is the first case above: a copy that lacks only the pulses passes for the original.
