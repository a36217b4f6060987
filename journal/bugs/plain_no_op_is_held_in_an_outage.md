# In an outage, a write with neither header that changed nothing was held until its deadline

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a developer, by restoring a case that a review had found missing from a test
- **Test:** `so_is_one_with_neither_a_key_nor_a_count` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`

## How it showed

Such a write used to get its 503 as soon as the bucket counted as unreachable. `5b846c3f` gave the test of that a retry count. Without one, it missed its 6 s.

## Cause

Writes with neither header came to leave receipts, and this one waited for its receipt's entry as a real change would.

## Fix

The sequencer marks an attempt that changes nothing. If it has neither header, it gets a 503 once the outage is noticed. Its receipt may still be saved, as it might after the deadline. A write that changes something still waits for the bucket. Each write with neither header has one more timer.
