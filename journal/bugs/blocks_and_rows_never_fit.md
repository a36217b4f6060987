# A query whose blocks and rows could never fit together got a 429

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_small_filter_is_charged_for_the_blocks_that_it_pins` in `testing/simulation/tests/scenarios/bodies.rs`

## How it showed

A lone `kNN` query among eight million equal vectors worked for seconds, and was then told that its key was using its whole share. A client would send it again for ever.

## Cause

Its blocks were charged apart from all else that it held. Only the blocks' charge knew of the other, so a refusal of the other looked like a passing one.

## Fix

Both are one charge. Only what is added while memory is tight stays apart.

## Cost

None was seen.

## Attempts to break it

The test fails with the fix undone. The first case now gets a 413.
