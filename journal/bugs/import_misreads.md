# An import misread durations, pandas' default JSON and an emptied namespace

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `mixed_units_a_table_as_one_object_and_a_late_embedding_are_refused`, `a_duration_is_not_added_to_numbers_of_an_unknown_unit`, `an_emptied_namespace_comes_back_settled`

## How it showed

One hour, in two Parquet files, became 3600 and 3600000000. Three rows of pandas' default JSON became one. An emptied
namespace came back awaiting its first upsert.

## Cause

Only the Arrow schema in the footer has a duration's unit. A lone object was always a row. Only an upsert settles a
namespace.

## Fix

The import reads the units, and refuses files that differ in them. It refuses a lone object whose values are all objects
with the same keys.

It also refuses a duration for an attribute that the namespace has already, unless `--schema` names it.

The export of an emptied namespace ends by declaring its id as `settled`, which nodes of earlier releases refuse.
