# A node that woke from a pause answered a query under a revoked key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of tenants and keys
- **Test:** `a_node_that_wakes_answers_nothing_under_a_key_that_was_revoked_meanwhile` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

A lone node was paused, and a customer's key revoked. Woken 75 s later, it returned rows once.

## Cause

Only a periodic check noticed a revocation, and queries did not wait for one that was overdue.

## Fix

After a pause, a query first tries a key that has not been accepted for 20 s. It costs a query of such a namespace two locks, and fails it if the store is out of reach just then.
