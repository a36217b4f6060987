# A damaged namespace could not be deleted for far more than five minutes while listings failed

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_damaged_namespace_is_deleted_within_five_minutes_though_its_log_cannot_be_listed`, `a_namespace_that_is_damaged_again_after_its_deletion_keeps_its_new_receipts` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

By reading [the fix that made a deletion read the log](deletion_forgets_receipts.md), and then in the simulation. With listings refused, the deletion still got a 503 after 330 s.

## Cause

The five minutes were counted from the start of the tenure. But a damaged namespace is released and opened afresh after 10 s, then 20 s, and so on. By arithmetic, a tenure first lasts five minutes after more than an hour.

## Fix

The head records since when its owners have been unable to load the namespace, and the epoch of the last of them. Only the very next owner goes on from that, since any other may have served writes. A deletion clears it.
A deletion whose owner lets the namespace go now moves to the next owner at once. Without that the test took 378 s, since the namespace lay unowned while the request waited.
The first test failed without the fix and passes with it. The second only guards against the record outliving its namespace, and passes without the fix too.

## Cost

One optional field in the head of a damaged namespace. Only time in which it has an owner counts, and the five minutes begin again after an owner that died.

## Attempts to break it

Someone else read the fix, and found nothing. They followed the record through a deletion, a handover, an owner that loads the namespace and dies, and an earlier build. They staged none of those.
