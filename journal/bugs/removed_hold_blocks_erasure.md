# After a hold was removed by hand, its source's purge never ended

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purge_ends_the_loan_of_a_hold_that_was_removed_by_hand_but_not_of_one_that_is_damaged` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

An independent tester removed a hold by hand, as the manual says, while it still borrowed its segments. `erase` of its
source failed, and the rows stayed.

## Cause

Only the borrower's head could end a loan, and there was none.

## Fix

A purge of the source ends a loan whose borrower has no head, no floor and no other object, or whose name has begun
anew. A lost head alone does not, and nothing ends it unasked, since the objects may be put back. The manual's procedure
ends with that purge.
