# Queries across namespaces all failed in an overload, and some on an idle node

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of overload
- **Test:** `a_lone_query_across_namespaces_is_not_crowded_out_by_its_own_steps` in `testing/simulation/tests/scenarios/overloads.rs`

## How it showed

128 clients that queried 1,000 namespaces got no answer at all. One query with a long filter or 3,000 groups got a 429
on an idle node (lone_fanout_always_gets_429).

## Cause

Each step was admitted apart, and one refusal failed the query. A query's own 128 steps could take its key's whole share
of memory.

## Fix

A key has at most 1,024 steps in flight from one coordinator, and a further query waits up to 5 s. A step that gets a
429 is sent again for up to 5 s, with half as many beside it. If the merging itself finds no memory, the query runs
again with a twelfth of the steps at once. Only the tester's scripts check the bound and that rerun.

## Cost

A 429 may come seconds later than it did. A key runs eight of the widest queries at once on each node.
