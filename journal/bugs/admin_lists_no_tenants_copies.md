# An admin key listed none of a tenant's copies

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_tenants_copies_are_listed_to_it_and_to_an_admin_key_alone` in `crates/freshet/tests/cluster/tenant_ids.rs`

## How it showed

The list of a namespace's operations was empty while a copy into it was running.

## Cause

Copies are kept by the tenant that started them, and the call asked for its own key's.

## Fix

An admin key asks for everyone's. It still cannot poll one, since a poll resends the copy with the poller's rights.
