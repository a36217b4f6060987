# A node that is too small for a backlog keeps its namespace from a larger node

- **Status:** open
- **Harm:** lost service
- **Test:** `a_backlog_that_is_too_large_for_its_owner_goes_to_a_larger_node` in `crates/freshet/tests/cluster/greedy/lasting.rs`
- **Left:** If nodes differ in memory, one that takes over more unindexed writes than it can hold sets the namespace aside, though a larger node could serve it. Requests get a 503 that names `--memory`, until that node is stopped, or has more memory or no weight. Nothing is lost. `a_backlog_that_is_too_large_for_its_owner_goes_to_a_larger_node` is expected to fail.

## How it showed

It is a cost of the fix of [takeover_of_many_backlogs](takeover_of_many_backlogs.md). Before that, such a node passed its memory. It breaks promise L4 of [the list](../../docs/promises.md).
In the test a node of 200 MiB inherits a backlog of 192 MiB. A node of 4 GiB, with a far lower weight, then joins, and the namespace is still set aside 15 s later.

## Cause

Placement chooses an owner without regard to the size of the backlog. A node that sets a namespace aside goes on owning it, so that it can be deleted, and offers it to nobody.

## Fix

None was tried. The node would have to hand the namespace to a peer with more memory, and placement would have to leave it there until it is indexed. That is a change to the rules of ownership, and is not small.
Give all nodes the same memory to avoid it.
