# A deferred write that waited for a takeover on its own router could be refused as too old

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a scenario, once [quicker writes](../marks.md) had shifted its seeds
- **Test:** `an_sdk_loads_a_namespace_again_at_once_after_a_deletion_that_lost_receipts` in `testing/simulation/tests/scenarios/receipts.rs`

## How it showed

A new call came 8.6 s after a deletion that had lost receipts, waited 6.8 s for a takeover, and was told that its outcome was unknown.

## Cause

Such a call is applied only if it began after the deletion. Its age was the router's wait, plus the time since it arrived at the owner. If the two are one process, the second includes the first.

## Fix

The owner counts from the start of its own attempt.
