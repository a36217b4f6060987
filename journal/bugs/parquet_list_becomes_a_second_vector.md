# A Parquet list became a second vector, and was rounded

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a tester who worked as a user
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `a_list_beside_a_declared_vector_stays_a_list`

## How it showed

Beside an `i8` vector that `--schema` declared, a list of sums became an `f32` vector: 20000000.01 was stored as 20000000.

## Cause

The reader of Parquet guessed a vector without asking whether one was declared.

## Fix

It guesses none if the user or the namespace has declared one. The guess is still Parquet's own, because that reader
packs vectors as it reads them.
