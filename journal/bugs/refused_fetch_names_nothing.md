# The denial of an SDK's deletion was logged with no operation, namespace or actor

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of keys
- **Test:** `a_denied_fetch_is_logged_as_its_change_and_with_its_actor_only_for_its_own_key` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

A key was revoked between a deletion's 202 and its fetch. The 401 was logged as `other`, with no namespace, actor or
client's request id.

## Cause

The record of a refusal parsed the path as that of a plain request, and did not open the token.

## Fix

It opens the token for the key's tenant, and takes the operation and the namespace from it. It takes the actor and the
request id only if the key is the one that sent the change.

A token is encrypted for its tenant. So a fetch with another tenant's key, or with one whose entry has been deleted, is
still logged as `other`.

## Cost

None.
