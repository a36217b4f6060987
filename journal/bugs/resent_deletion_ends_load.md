# The resend of an answered deletion or purge destroyed a later load

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients' records under faults
- **Test:** `the_resend_of_an_answered_deletion_or_purge_ends_no_later_load` in `testing/simulation/tests/scenarios/load_conditions.rs`

## How it showed

A deletion got its 200, a load began, and the deletion arrived again under its key. It got its first answer, and the load a 409. Recorded runs met it 26 times.

## Cause

`Owner::delete` and `Owner::change_purging` cancelled every load before the receipts had judged the attempt.

## Fix

Those calls are gone. A load ends because [the head's count of erasures](../load-conditions.md) has moved, and only the swap of a change that is applied moves it. The deletion of a name that has only a load moves it after the verdict, and then gives its 404.

## Cost

None.
