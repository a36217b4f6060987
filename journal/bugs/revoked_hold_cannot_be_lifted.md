# A legal hold could not be lifted once its key was revoked

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_hold_under_a_revoked_key_can_be_lifted_but_not_by_a_duplicate` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

An independent tester made a namespace read-only, and then revoked its key. Each request with an idempotency key to lift the hold got a 424, so the namespace could not be deleted. That went on for seven minutes with a request every 20 s, and would have for longer with fewer.

## Cause

A change is judged by the receipts of the last five minutes, and those were under the key. They age only while the namespace has an owner, and one that cannot be loaded is released after ten seconds.

## Fix

The receipt of a change of settings is stored under the bucket's default, like the settings themselves. Lifting a hold then passes over the receipts that the key refuses, and leaves them in place in case it returns.

## What else was weighed

Doing without all unreadable receipts, as a deletion does, would let a duplicate of an earlier request lift a hold that was placed since. Keeping the namespace open until they expire would still refuse for five minutes.

A request that lifted nothing, because there was no hold, has its receipt in the log. Its duplicate is not recognised while the namespace cannot be loaded, for this or any other reason.
