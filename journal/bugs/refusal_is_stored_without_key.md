# A refused first write's value was stored without the customer's key

- **Status:** fixed
- **Harm:** security
- **Test:** `no_value_of_a_refused_first_write_is_stored_without_its_key` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

An independent reviewer of the design found it. A first write with an `Idempotency-Key` got a 400 that quoted a value.
Its receipt could be read after the key was revoked.

## Cause

Receipts are stored under their namespace's key, and a namespace that does not exist has none.

## Fix

The receipt of such a write keeps the refusal's kind, but not its text.

## Cost

A resend gets the same status, with a message that gives no reason.
