# A late copy of a deferred call was applied after that call had been refused

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_copy_of_a_deferred_call_that_was_refused_is_not_applied_later` in `testing/simulation/tests/scenarios/receipts.rs`

## How it showed

The simulation found it in 2 of its first 200 seeds with duplicates of every kind of change. An SDK's call was deferred, and its fetch was refused: a patch because of a hold, and an undeletion because nothing was kept.
A copy of its first attempt came later, and was applied. One overwrote a vector, and the other brought back a namespace that had been deleted since. It was not tried on real processes.

## Cause

A deferred call left a receipt for its first attempt only if it had changed something.

## Fix

It leaves one with every final answer.

## Cost

One more small receipt for a deferred call that changes nothing. The same call within five minutes is deferred too.
