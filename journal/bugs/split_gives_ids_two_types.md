# `--namespace-column` gave new namespaces another type of id or vector

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of upgrades
- **Test:** `new_namespaces_get_the_id_and_the_vector_of_the_existing_ones` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

Beside a namespace with `uuid` ids, a new one got `string`. Every query by prefix then got a 400.

## Cause

The id and the vectors were left out of the shared types.

## Fix

They are shared if the existing namespaces agree on them, though they are still never guessed.
