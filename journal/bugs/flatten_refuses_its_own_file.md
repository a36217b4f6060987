# `--flatten` refused a file that it had imported before

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to imports and folders
- **Test:** `a_column_that_is_an_object_in_only_some_rows_is_flattened_each_time` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

`author` was an object in some rows and a string in others. The first import made `author` and `author.name`, and the second got a 400. Where an earlier release had made `author` a `json`, the second stored objects there, and left `author.name` null.

## Cause

A fix kept every declared column whole, even one that the flattening itself had made. No release had this.

## Fix

One rule serves JSON, Parquet and split imports. A column stays whole if its type can take an object, and none of its fields is an attribute.

## Cost

None. A new column of both objects and lists is still refused with `--flatten`, since [its fields' names would be ambiguous](../one-schema.md). The changelog says to declare it.
