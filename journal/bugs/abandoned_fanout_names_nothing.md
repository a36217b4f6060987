# An abandoned query across namespaces was logged without their names

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of keys
- **Test:** `a_query_across_namespaces_is_logged_with_their_names_though_its_client_hangs_up` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

A client hung up, and `freshet audit --namespace` did not find the query's record.

## Cause

The names travelled with the reply, and there was none.

## Fix

The open record holds them from when they are known, which is before any namespace is asked.

## Cost

None.
