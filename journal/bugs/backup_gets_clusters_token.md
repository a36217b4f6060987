# The cluster's session token went to the backups' store

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of other stores and file systems
- **Test:** `a_store_with_credentials_of_its_own_gets_none_of_the_clusters` in `crates/freshet/src/backup/mod.rs`

## How it showed

With `BACKUP_AWS_ACCESS_KEY_ID` and its secret, the other store also got `AWS_SESSION_TOKEN`, and refused it.

## Cause

Each `BACKUP_` variable replaced only its namesake.

## Fix

Each provider's credentials are replaced as a group, as the names of an endpoint were.

It was tested [without the fix](../tests-without-their-fixes.md) too.
