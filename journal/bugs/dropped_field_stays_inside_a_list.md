# A dropped field stayed inside a list

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of imports and exports
- **Test:** `a_dropped_field_is_stored_inside_no_list_and_no_declared_object` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

`--flatten --drop-column party.ssn` stored that field wherever `party` was a list of objects.

## Cause

The guard against a field inside a value that is kept whole looked only for an object.

## Fix

It refuses any nested value there, before that row's batch is sent.

## Cost

The import stops at such a list even if it lacks the field.
