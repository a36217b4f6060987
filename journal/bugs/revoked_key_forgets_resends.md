# A revoked key hid receipts, so duplicates destroyed a hold and brought rows back

- **Status:** fixed
- **Harm:** lost data
- **Test:** `duplicates_of_requests_that_changed_nothing_neither_lift_nor_delete_a_hold`, `a_resent_write_does_not_bring_back_a_namespace_that_was_deleted_without_its_key`, `the_key_that_a_name_used_to_have_neither_blocks_nor_endangers_its_next_namespace` in `crates/freshet/tests/cluster/revoked_resends.rs`

## How it showed

Three independent testers found it on `f7ab0146`, in four ways.

- `revoked_key_lets_duplicates_destroy_a_hold`: while a customer's key was revoked, keyed duplicates of a lift that had changed nothing and of a refused deletion were both applied.
- `revoked_key_forgets_resends`: after a namespace had moved to a new key, a duplicate of the old one's deletion deleted it.
- `revoked_rows_come_back`: a keyed resend created a deleted namespace again, under the default key.
- `old_key_blocks_restored_namespace`: writes to a namespace that was restored under a new key got a 424 once the old key was revoked.

## Cause

Receipts were stored under the customer's key. A write failed if it could not read them, and a deletion or the lifting of a hold went on as if they did not exist. The gap that a deletion then left let a key with no count through.

## Fix

What identifies a request is [stored outside the key](../../crates/storage/README.md#receipts), and only answers with ids or text are under it. In such a namespace, a deletion or a setting that changes nothing keeps its receipt out of the log.
A deletion and a lift are also judged by the receipts of a log that is not loaded, so a damaged hold is as safe as a revoked one. An earlier build's object that cannot be read counts as a gap, and every gap refuses a key unless its count is 0.

## Cost

Under a customer's key, a fold or a deletion whose answers list ids stores a second object, and a resent deletion or setting that changes nothing swaps the head while writes wait.
For five minutes after a deletion that leaves a gap, a client that sends a key must also send `X-Stainless-Retry-Count: 0`.

A lift that changed nothing, which an earlier build put in the log, is not recognised while the key is revoked. That ends five minutes after the upgrade.
