# Lifting the hold of a damaged or revoked namespace worked, but got a 500

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent reader of the documents
- **Test:** `lifting_the_hold_of_a_damaged_namespace_is_answered_at_once_and_says_that_it_worked` in `testing/simulation/tests/scenarios/damage/deleting.rs`, `a_hold_under_a_revoked_key_can_be_lifted_but_not_by_a_duplicate` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

The manual said so itself. A 500 means a missing or corrupt object, so under a revoked key it raised `FreshetNamespaceDamaged` falsely. An SDK reported that the lift had failed, while the hold could be deleted.

## Cause

The reply to an update is the namespace's metadata, which came only from its loaded documents.

## Fix

If those cannot be read, the reply is made from the head, which has the schema, the settings and the sizes that a listing gives. Its `index.status` is `updating`. It is saved with the receipt, so a resend gets the same. Nothing else pays for it.
