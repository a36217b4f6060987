# A damaged namespace's deletion went on waiting for receipts that had expired

- **Status:** fixed
- **Harm:** lost service
- **Found by:** the simulation, with sponsors
- **Test:** `a_damaged_namespace_is_deleted_within_five_minutes_though_its_log_cannot_be_listed` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

While its log could not be listed, the deletion took 337 s, where the test allows 330 s.

## Cause

A deletion gives up on such a log once its receipts have expired. It decided that only as it began to read, so an attempt that began just earlier waited until its own deadline, and failed.

## Fix

The read is given up 5 s after the receipts expire, whenever it began.
