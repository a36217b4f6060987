# A client's key that was left in a shell became a node's admin key

- **Status:** fixed
- **Harm:** security
- **Test:** `a_clients_key_in_the_environment_does_not_become_the_admins` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester who followed the manual found it. `FRESHET_API_KEY` held a tenant's read key, for an export. A
node of another cluster was started in that shell, with its own key file. The read key then lifted another tenant's
hold, and deleted it.

## Cause

One variable was both the tools' key and a server's admin key. It also overrode the `api-key` of a config file.

## Fix

The admin key's variable is `FRESHET_ADMIN_KEY`. `FRESHET_API_KEY` stands in for it only where no admin key is stated
and there is no key file. Beside a key file alone, the process refuses to start. `freshet dev` follows the same rule.

## Cost

A deployment that gave `FRESHET_API_KEY` beside a key file must rename it. The chart sets both.
