# After the queries changed, the next ones got the old ones' effort

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_rare_name_is_found_after_easy_queries_and_among_them_and_by_the_next_owner` in `crates/freshet/tests/cluster/rare_names.rs`, `no_page_depends_on_its_target_on_audits_or_on_a_restart` in `crates/freshet/tests/cluster/recall.rs`

## How it showed

After 2,000 easy queries, the next 25 hard ones had a recall of 0.53. That case now passes. The test had 0.71 before the fix.

## Cause

Audits lowered the effort, and only audits of queries that were already answered could raise it again.

## Fix

A search [scores every cluster](starting_effort.md), and nothing lowers its effort.

## Cost

See [starting_effort](starting_effort.md).

## Attempts to break it

The tuning was read for a way to lower an effort, and has none but a new generation of rows. Its script exits with 0 on a release build of `551b806`.
