# With no sponsors, a copy that is under way waits through an outage

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** the first run of the scenarios with neither sponsors nor a lease
- **Test:** `a_copy_stops_waiting_for_its_first_floor_in_an_outage` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`, under `FRESHET_SPONSORS=0`

## How it showed

The bucket fell silent 1.5 s into a branch. The reply came 43.5 s later: a 503, "the copy is still running". L10 in
[the promises](../../testing/promises.md) gives 3 s.

## Cause

Each proof is then a read of the roster, so the copy was still being staged. A request waited for that until its deadline, and did not look for an outage.

## Fix

The waits for a copy's turn, its staging and its loan all end in an outage, and staging goes on in its own task. The wait for a new name's first floor now runs beside staging, so
neither holds the request once the other has failed. `scripts/test unsponsored` runs the test again, unchanged.
