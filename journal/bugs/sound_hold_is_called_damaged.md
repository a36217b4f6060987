# A sound hold was reported as damaged

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of holds
- **Test:** `a_hold_that_is_erased_with_its_source_while_it_copies_is_not_called_damaged` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

Under load, owners of holds logged and counted damage, though every hold was sound.

## Cause

The hold was still copying a segment that it no longer named, and that its source had rightly collected.

## Fix

A failed copy counts as damage only if the hold still borrows the same segments.
