# On R2, every purge would end in a 400

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_store_that_names_versions_keeps_them_unless_it_cannot_read_any` in `crates/freshet/tests/cluster/other_stores.rs`

## How it showed

An independent tester of other stores put a front before the bucket that names a version in each reply to a PUT, as a
user of R2 has reported. Every purge said that old versions remained.

## Cause

That header was taken as proof of versioning.

## Fix

It still is, unless the store answers a GET of that version with `NotImplemented`. On such a store, each question about
a purge costs that GET. This was tried against the front, and not against R2 itself.
