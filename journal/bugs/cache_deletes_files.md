# A node deleted and overwrote other programs' files in its `--cache-dir`

- **Status:** fixed
- **Harm:** lost data
- **Test:** `files_that_the_cache_did_not_make_are_left_as_they_are` in `crates/cache/tests/cache/disk.rs`

## How it showed

At start it deleted `segments/customers.csv`. It also emptied `lock`, and overwrote `probe` and `usage`. The case now passes.

## Cause

Every file in `segments` whose name it did not know was taken for a draft, and its own three files had names that anybody might use.

## Fix

It deletes only `partial-` and a number. It locks `lock` without emptying it, and writes `freshet-probe` and `freshet-usage`. docs/operating/caches.md lists them.

## Cost

At the first start after the upgrade, a node does not know which namespaces were hot. The old `probe` and `usage` stay until somebody deletes them.

## Attempts to break it

Its script passes on a release build. The change was read, and nothing more was tried.
