# For a day after a damaged namespace is deleted, its name refuses every new key

- **Status:** open
- **Harm:** lost service
- **Found by:** a reader of the documents
- **Test:** Expected to fail: `a_new_key_is_served_an_hour_after_the_deletion_of_a_damaged_namespace` in `testing/simulation/tests/scenarios/receipts.rs`
- **Left:** All of it. Write with no `Idempotency-Key`, or use another name.

## How it showed

A namespace lost a log entry, and was deleted. A write to the name with a new `Idempotency-Key` then got a final 503. A lost digest does the same to every namespace that shares it.

## Cause

The lost object may have held that key's receipt, and [applying it again](deletion_forgets_receipts.md) would be worse.

## Fix

None was tried. A key that carries its time, as a UUID of version 7 does, could be known to be newer than the loss.
