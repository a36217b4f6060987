# With no sponsors, a copy that is under way waits through an outage

- **Status:** limit
- **Harm:** broken promise
- **Found by:** the first run of the scenarios with neither sponsors nor a lease
- **Test:** `a_copy_stops_waiting_for_its_first_floor_in_an_outage` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`, under `FRESHET_SPONSORS=0`
- **Left:** It is not fixed, and `scripts/test unsponsored` leaves the test out. With sponsors it passes.

## How it showed

The bucket fell silent 1.5 s into a branch. The reply came 43.5 s later: a 503, "the copy is still running". L10 in
[the promises](../../testing/promises.md) gives 3 s.

## Cause

It was not traced. Each proof is then a read of the roster, so the copy may be at an earlier step, which does not look for an outage.
