# The asynchronous Python SDK cannot delete one name twice in five minutes without a key

- **Status:** open
- **Harm:** lost service
- **Test:** `test_without_keys_a_name_can_be_used_and_deleted_twice` in `tests/clients/resends/test_copied_deletions.py`
- **Left:** If a namespace was deleted by an SDK in the last five minutes and exists again, `AsyncTurbopuffer`'s `delete_all()` under the same API key raises an error and deletes nothing. With `max_retries=0`, so it does after a deletion that found no namespace or was refused. It works with an `Idempotency-Key`, and the synchronous client is not affected. `test_without_keys_a_name_can_be_used_and_deleted_twice` is expected to fail.

## How it showed

The author of [the fix for a deletion that took effect twice](async_delete_applied_twice.md) saw that it would follow. The old bug lost a whole namespace, so the fix stays.

## Cause

The node receives the same bytes whether the second deletion is a new call or the transport's copy of the first.

## What was tried

A redirect that gives each attempt a key, which the SDK cannot follow. A cookie could carry such a key instead, at the price of one refused attempt for each deletion.
That was not built: it is a new exchange with clients, and would fail those that allow no retries.
