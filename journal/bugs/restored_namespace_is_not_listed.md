# Listings left out a restored namespace

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_restored_namespace_is_listed_among_deleted_names` in `testing/simulation/tests/scenarios/many_names.rs`

## How it showed

An independent reviewer of the design restored a namespace behind a page of deleted names. Listings, queries by prefix
and exports left it out, with no error.

## Cause

Such a listing goes by the keys under `live/`. Only an owner's swap of the head stored them, and a restore swaps the
head itself.

## Fix

A restore stores them before its swap, which costs two PUTs. A namespace that was restored earlier gets them from the
daily mending.
