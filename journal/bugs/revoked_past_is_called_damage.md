# A refused key in the log was taken for damage

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent reviewer of the design, and an independent tester of other stores and file systems
- **Test:** `a_deleted_log_under_a_revoked_key_is_not_called_damaged_and_is_purged` in `crates/freshet/tests/cluster/customer_keys.rs`, and `a_key_that_is_refused_only_as_an_entry_is_repaired_is_not_taken_for_damage` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

`undelete` under a revoked key got a 500, and `verify` said that some of the past was lost (`revoked_past_is_called_damage`). A key that came and went during a takeover gave a 500 too (`refusal_in_repair_is_called_damage`).

## Cause

The reader turned a refusal into damage, so that such a log could still be sealed. Each caller had to turn it back, and three did not.

## Fix

A refusal stays a refusal. No seal is under a customer's key, so a refused key counts as an entry. Before, with a seal or nothing beside it, it could pass for the log's end.
The collector's look at an entry's last bytes no longer fails on one either, which had kept a purge from ending (`revoked_namespace_is_never_purged`).

It was tested [without the fix](../tests-without-their-fixes.md) too.
