# A later page was refused for patterns that the first page could have

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients and imports
- **Test:** `a_later_page_may_have_as_many_patterns_as_the_first_and_is_explained_once` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

With 17 to 32 patterns and a score that could hide an overflow, the first page got a 200, and the second a 400 for having more than 32. `explain_query` showed a second query that nobody had sent.

## Cause

[The check of a ranking's first row](curve_hides_overflow.md) is a further query with the same filter, and was bound and explained like the client's own.

## Fix

Those further queries have a count of their own, and are left out of the explanation. The test was seen to fail without that.

## Cost

Such a request compiles up to 64 patterns.
