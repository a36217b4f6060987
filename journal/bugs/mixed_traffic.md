# One client's easy queries lowered another's recall

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_rare_name_is_found_after_easy_queries_and_among_them_and_by_the_next_owner` in `crates/freshet/tests/cluster/rare_names.rs`

## How it showed

With 49 easy queries to each hard one, the hard ones had a recall of 0.65 while the namespace reported 0.996. That case now passes.

## Cause

An effort was held for the mean of a class of queries, and hard queries fell in the same class as easy ones.

## Fix

A search [scores every cluster](starting_effort.md), and nothing lowers its effort.

## Cost

See [starting_effort](starting_effort.md).

## Attempts to break it

The tuning was read for a way to lower an effort, and has none but a new generation of rows. There was no time to finish its script on a release build.
