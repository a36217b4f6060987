# A deferred change's address served another key, named no actor, and left a path prefix

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_deferred_deletion_serves_only_its_own_key_and_is_logged_with_its_actor` in `crates/freshet/tests/cluster/audit_log.rs`; `an_sdk_that_resolves_addresses_from_its_base_url_gets_one_that_stays_under_it` in `testing/simulation/tests/scenarios/deferrals.rs`

## How it showed

Independent testers of access and of the clients found these on `f7ab0146`.

- `address_serves_another_key`: a second key of the tenant finished a revoked key's deletion.
- `sdk_deletion_names_no_actor`: the audit log had neither the actor nor the request id of an SDK's deletion.
- `deferred_address_leaves_prefix`: behind a path prefix, a deletion by the Python SDK 2.2.0 got a 404.

## Cause

The address was bound only to the tenant, and an SDK's fetch lacks its call's headers. That one release resolves the address from its base URL.

## Fix

The address carries the key's id and the headers that the audit log shows. Any key of the tenant can still poll a copy that has started. The SDK 2.2 gets an address that is relative to its base URL.

## Cost

Addresses are a little longer. During an upgrade, an older node ignores what was added.
