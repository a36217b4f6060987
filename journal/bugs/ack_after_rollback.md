# An owner went on acknowledging writes after its namespace had been rolled back

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the known bugs
- **Test:** `nothing_is_acknowledged_once_the_bucket_has_gone_back_to_before_the_creation`, `a_floor_that_has_gone_back_is_reported_before_it_is_repaired` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`

## How it showed

A namespace's objects went back under their running owner. About 40 writes got a 200 while the reply to the floor's repair was delayed. After a rollback to before the creation, all 109 did. None could be read later.

## Cause

The floor's keeper reported a lower floor only once it had repaired it, and writes meanwhile read the repaired one. And a floor that had gone passed for one that was lost alone.

## Fix

The keeper reports at the read. If a floor that was there is missing or damaged, the head must have reached it (`Floor::still_holds`). That costs a read of the head, and only while the floor is gone.

That alone left 40 writes acknowledged: the owner gave the namespace up, claimed it again, and served a segment that only its cache still had. So it now drops that cache too. Only the tester's script covers this step.
