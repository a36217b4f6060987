# A node that both held a segment and followed its namespace kept purged rows on its cache disk

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_holders_segment_outlasts_its_layout_only_where_the_head_will_be_checked` in `crates/cache/tests/cache/whereabouts.rs`

## How it showed

One of 400 seeds with spread namespaces found a deleted row in a cached file after its deadline. The cause was then found by reading.

## Cause

When layouts stopped coming, a holder put its segments on the cache's list, to be checked against the head like those of any closed namespace. But a namespace that is open is never checked.
If the owner had merged a segment away just before it released the namespace, a follower kept that segment until its next change.

## Fix

The segments are listed only where the namespace is closed.
