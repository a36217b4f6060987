# `limit.per` got a 413 though its answer was small

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_limit_on_groups_takes_memory_for_its_answer_and_not_for_the_rows_that_it_passes_over` in `crates/search/tests/search/shaping.rs`

## How it showed

One row for each of 100 documents of 2,000 rows, an answer of 100 KB, got a 413 from a node of 1 GiB. The case now passes.

## Cause

Each stage read up to 20,000 rows with all the attributes that were asked for, and each was charged until the request ended.

## Fix

The stages read only the group's attributes, and the page's rows are read once at the end. A row that is dropped gives its charge back, under several sort keys and among ties too.

## Cost

One more search, by id, if the query returns other attributes than those of the group. From cold that can be two more round trips.

## Attempts to break it

Its script passes on a release build. The change was read, and nothing more was tried.
