# Open namespaces took the room of an empty cache, which then filled and killed the node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_node_is_short_of_memory_before_its_empty_cache_could_take_it_past_its_limit` in `crates/freshet/src/serve/budget.rs`

## How it showed

Six keys created 1,240 namespaces of 1,000 text attributes on a node of 1 GiB, until it was short of memory. Small searches of a large namespace then filled its cache, and it died.

## Cause

The marks for tight and short memory include the cache's whole share, whether or not the cache is using it. Nothing stops the cache from growing.

## Fix

The cache's room counts as taken, but for half of the margin above the higher mark. That is not done on a node whose cache is too large for it to keep its limit anyway.

## Cost

A node whose cache is empty is tight, and short, up to 136 MiB sooner on 1 GiB.

## Attempts to break it

The test fails with the fix undone. The attack was run again, with its searches beginning at 720 MiB, since the node no longer came near the 900 that it waited for. The peak was 898 MiB.

Someone else sent a few small writes and searches to nodes of 200 MiB to 64 GiB, with empty caches of up to seven eighths of their memory. None was refused, and no node was short of memory. Nodes of 256 MiB and 1 GiB followed a small namespace too. A full cache of that size was not tried.
