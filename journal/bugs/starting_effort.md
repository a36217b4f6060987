# The cautious starting effort found half of the nearest rows

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_first_queries_of_an_uncached_namespace_find_a_rare_name` in `crates/freshet/tests/cluster/rare_names.rs`, `codes_that_are_not_in_memory_pass_through_a_window` in `crates/vector/src/tests/storage.rs`

## How it showed

Passages each have a subject and name a party, and queries ask for a party. An uncached namespace of 60,000 such rows had a recall of 0.51 at top 10. That case now has 0.999. The test had 0.72 before the fix.

## Cause

A search stopped when the clusters that it had visited made better rows elsewhere look unlikely. Passages are clustered by subject, so the dozen that name a party lie in unrelated clusters, and nothing in the visited ones points to them.

## Fix

A search scores the matching rows of every cluster. An effort now says only how large an error of a code is allowed for. The stopping rule, the frontier, hints, drift, the pool of classes and the busy node's start are deleted. There is no setting for the old speed, since it would have kept nearly all that code.

Codes that are not in memory pass through a window of 48 MiB, so they may be many times the size of the caches. Four million rows, whose codes were ten times the cache, were searched from the bucket in under a second by a node of 512 MiB, which stayed under 400 MiB with 24 such queries at once.

## Cost

Time grows in proportion to the matching rows: about 1.5 times the old CPU at 130,000 rows, 5 times at a million, and 15 times at four million. A namespace whose index is not in memory reads all of its matching rows' codes for every query. A new owner or a follower no longer inherits audits, and an owner no longer makes a PUT to save them.

## What failed

A stricter stopping rule only moved the failure: a confidence of 13 gave 0.77, and one of 20 gave 0.69 on other data.

## Attempts to break it

[Twelve new kinds of data](../recall-on-new-data.md) were tried on first queries, uncached, through a follower, beside writes, under filters and fused, and ten million rows on a small node. That found [lucky_estimates](lucky_estimates.md), which is fixed, and [long_cold_query](long_cold_query.md), which is open. Its script exits with 0 on a release build of `551b806`.
