# An older SDK's applied write ended in a 404, and its applied commit in a 409

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** independent testers of clients and of their records
- **Test:** `an_older_sdks_applied_write_is_not_told_that_its_namespace_is_missing`, `an_older_sdks_applied_commit_is_not_told_that_its_load_is_unknown`

## How it showed

A write with `"create_namespace": false` was applied, its reply was lost, and the namespace was deleted. The resend got a 404, and an undeletion showed the row (also `applied_write_of_older_sdk_told_absent`). The resend of a load's commit was told that the load is not known (`applied_commit_told_unchanged`).

## Cause

A refusal says that nothing was applied, so an ambiguous resend gets none. But a 404 was exempt for every request without a key of its own, though it is true either way only for a deletion. And a load's refusals are not stored, so they never came before the receipts.

## Fix

Only an older SDK's deletion is exempt. A load's refusal is judged by the receipts like any other final answer.

## Cost

Those resends get a final 503. So does an old token whose namespace is absent.
