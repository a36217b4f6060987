# Each highlight copied its query's score, and one query killed a node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `each_highlight_is_charged_for_its_copy_of_the_score` in `crates/api/tests/wire/charges.rs`

## How it showed

A read key sent a score of 200 texts, each of 8,150 different Chinese characters, with eight highlights. The namespace had one row, and its node of 1 GiB died.

## Cause

A request is charged by its length, but a highlight that has no score of its own takes several copies of the query's.

## Fix

Each such highlight is charged for four copies when it is bound. A query that holds over 64 KiB while it is bound is now bound where that is charged.

## Cost

Such a query can get a 413. On 1 GiB, ten of those texts pass and sixteen do not.

## Attempts to break it

The test fails with the fix undone. The first case now gets a 413, at a peak of 186 MiB.
