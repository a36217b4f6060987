# A late attempt with no key brought back a namespace that was deleted under a revoked key

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_attempt_with_a_count_brings_back_a_namespace_that_was_deleted_with_its_log_unread` in `crates/freshet/tests/cluster/revoked_resends.rs`

## How it showed

An independent tester of resends found it, in trying to break [an earlier fix](revoked_key_forgets_resends.md). A namespace with unindexed writes was deleted while its customer's key was revoked.
A resend with no header, or an SDK's late first attempt, then created it again with the deleted row, under the default key.

## Cause

The receipts of unindexed writes are in the log, which is under the key. So the deletion left a gap in the receipts, and a gap let both kinds of attempt through.

## Fix

A gap refuses every change that lacks a key or a count of 0. The Python and TypeScript SDKs are deferred instead, so their users see no error.
[deletion_forgets_receipts](deletion_forgets_receipts.md) has the rule, its cost, and what is left for attempts with a key.
