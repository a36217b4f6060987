# `--namespace-column` gave new namespaces another type of id or vector

- **Status:** open
- **Harm:** broken promise
- **Found by:** an independent tester of upgrades
- **Test:** `new_namespaces_get_the_id_and_the_vector_of_the_existing_ones` in `crates/freshet/tests/cluster/import_faithful.rs`
- **Workaround:** Give those types in `--schema`.
- **Left:** All of it.

## How it showed

Beside a namespace with `uuid` ids, a new one got `string`. Every query by prefix then got a 400.

## Cause

The id and the vectors were left out of the shared types.

## Fix

Sharing those types too was tried, and undone. A tester found that the import then failed for a new tenant with no vectors,
or with other ones (split_forces_neighbours_vector). Left to try: share a type only where the new rows fit it.
