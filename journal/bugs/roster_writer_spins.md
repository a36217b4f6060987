# A node kept proposing sponsors that the roster could not take, without a pause

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_choice_that_is_renewed_just_after_a_sponsors_eviction_can_land` in `crates/cluster/src/freshness/tests.rs`

## How it showed

One of 200 fresh seeds hung just after an eviction, in the task that writes the roster. On a real clock, by reading, the task would have held its thread until the roster had settled, for 4-12 s.

## Cause

While processes are joining, a node with two sponsors left puts off replacing an evicted third. But if an earlier choice of its own may still land, it must supersede that at once.
It then proposed its present sponsors again, the evicted one too. The roster ignores such a record, so the writer found nothing to swap, and began again.

## Fix

A proposal names only members.
