# A cluster that loses every pulse stops until a process is started

- **Status:** open
- **Harm:** lost service
- **Workaround:** Restart any one process.
- **Test:** `a_cluster_whose_pulses_were_all_deleted_serves_again_by_itself` in `testing/simulation/tests/scenarios/other_stores.rs`
- **Left:** If something deletes or damages the pulse of every running process, under `roster-pulses/`, the cluster answers 503 and raises an alert until any one process is restarted. Nothing is lost. `a_cluster_whose_pulses_were_all_deleted_serves_again_by_itself` is expected to fail.

## How it showed

It is the cost of the fix to [endpoint_leads_to_copy](endpoint_leads_to_copy.md), and was seen there on real processes. With a single process, one object is enough.

## Cause

A process that misses its pulse serves nothing until a peer that has its own vouches for the store.

## Why it is not fixed

Take a copy of the bucket without the pulses, and lead every process to it. Or delete the pulses from the original at that same moment. Every later request gets the same reply in both cases, so the processes
do the same in both. If they go on, then in the first case they acknowledge writes that the original never gets, which `a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops` forbids. Lost data is worse, so the fix stays.

A second pulse under another prefix would only change which objects must be lost, and would double the PUTs of an idle cluster. It was not built.
The one way in which the cluster [brought this on itself](sleeper_loses_its_pulse.md) is fixed.
