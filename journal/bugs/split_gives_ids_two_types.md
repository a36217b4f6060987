# `--namespace-column` gave new namespaces another type of id or vector

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of upgrades
- **Test:** `new_namespaces_get_the_others_type_of_id_and_no_other_type_of_vector_unasked` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

Beside a namespace with `uuid` ids, a new one got `string`. Every query by prefix then got a 400.

## Cause

The id and the vectors were left out of the shared types.

## Fix

A new namespace gets `uuid` ids if the existing ones have them, and each of its own is a UUID in the form that comes back. It gets their type of
vector if its first row has one of that length. It costs one parse of each id.

Sharing those types with every new namespace was tried first, and undone. A tester found that the import then failed for a new tenant with no
vectors, or with other ones (split_forces_neighbours_vector).

## Attempts to break it

A tester found that a shared `f16` rounded a new namespace's vectors unasked (split_rounds_vectors_to_f16). That namespace's import now stops until `--schema` gives the type.
