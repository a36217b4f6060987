# A query can show a deletion that the floor does not mention, and an older head then undoes it unnoticed

- **Status:** open
- **Harm:** wrong answer
- **Test:** `a_deletion_that_its_owner_has_shown_to_a_query_is_not_undone_by_an_older_head` and `nor_is_a_deletion_that_was_shown_from_the_head_alone` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`
- **Left:** A query can get a 404 for a namespace whose deletion is saved, but is not yet in the floor and so not acknowledged. If the bucket then puts the earlier head back, the rows return with no error. `a_deletion_that_its_owner_has_shown_to_a_query_is_not_undone_by_an_older_head` and `nor_is_a_deletion_that_was_shown_from_the_head_alone` are expected to fail.

## How it showed

It was found by reading the fix to [unconfirmed_answers](unconfirmed_answers.md). In the simulation, an owner saved a deletion while its floor could not be raised, and answered a query with a 404.
It was killed, the earlier head was put back, and the next query got the row. The same happened when the owner stopped in good order, and a new process gave the 404 from the head alone.

The deletion was never acknowledged, so no acknowledged change is lost, but reads go backwards. By reading, a change of settings can be shown early in the same way. That was not staged.

## Cause

Only acknowledgments wait for the floor. A query sees a head as soon as it is saved, and an owner can release a head that its floor has not reached.

## What was tried

No fix has been tried. Queries would have to wait for the floor after each such change, and so fail while it cannot be raised.
