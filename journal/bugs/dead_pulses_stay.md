# Each process that crashed left its pulse in the bucket for ever

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_pulse_of_a_process_that_crashed_is_deleted_and_no_other` in `testing/simulation/tests/scenarios/damage/leftovers.rs`

## How it showed

By reading, as a result of the fix to [endpoint_leads_to_copy](endpoint_leads_to_copy.md). The guide told operators to delete them by hand, and `freshet adopt` read every one.

## Cause

Only a process that stopped in good order deleted its pulse.

## Fix

The oldest node reads all pulses once an hour, and deletes those that have not changed since its last look. So they go once a node has been the oldest for two of its looks.

## Cost

A listing an hour, and a GET for each process. A process that wakes from a pause of over an hour finds its pulse gone, and acknowledges no write until it has written it again.

## Attempts to break it

Someone else read the fix, and found nothing: a live process whose pulse is deleted writes it again, unless its peers show that it is on another store. It was not run.

A later reader found that it then needs a peer, and [staged the case in which none is left](sleeper_loses_its_pulse.md).
