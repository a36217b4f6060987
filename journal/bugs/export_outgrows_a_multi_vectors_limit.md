# An export outgrew a multi-vector's limit

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of imports and exports
- **Test:** `a_large_multi_vector_is_imported_though_its_export_has_more_digits` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

A value that was written as 24 MiB of JSON was exported as 45, and its import got a 400.

## Cause

The limit of 40 MiB allowed 20 bytes for each number of the largest value of `f32`. One of `f16` has twice as many.

## Fix

The limit is 80 MiB, which no reply can pass. Shorter digits for `f16` would have changed replies, and left earlier exports unreadable.

## Cost

One value's text may take twice the memory.
