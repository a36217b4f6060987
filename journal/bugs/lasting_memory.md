# Memory that nobody was charged for killed nodes, or shut other tenants out

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `open_namespaces_are_released_before_they_fill_the_node` in `crates/freshet/tests/cluster/greedy/lasting.rs`; `a_follower_whose_tail_does_not_fit_is_declined_unless_a_move_needs_it` in `crates/ownership/src/placement/room.rs`

## How it showed

With no indexer, one key's pinned backlogs killed four to six of six nodes of 1 GiB, which now peak at 0.33 GiB. 8,000 empty namespaces with large
schemas took 3.9 GiB, and another tenant's writes got 429s. The third case is [long_strings_fill_memory](long_strings_fill_memory.md).

## Cause

Followers' tails and open namespaces came out of the slack with no limit, and a node that ran short only refused requests.

## Fix

- Followers' tails together may take half of what the backlogs' pool has. An offer says how large its tail is, and is declined if that does not fit.
  At each tick, ten a second while tails are large, the largest are dropped until the rest fit.
- From three quarters of the memory beside the cache, memory is *tight*. The node then drops followers and takes on none. Each second it releases up
  to an eighth of its namespaces: the least recently used of those that are idle, indexed and not pinned.
- A node that is short of memory opens no further namespace, and the router waits for it.

## Cost

A namespace with a very large backlog may have fewer followers than it is pinned to, until that is indexed. On a tight node, a namespace that has been
idle for a second may have to be opened again. An assignment has one more field.

## Attempts to break it

Its script passes on a release build. [Pins](pins_fill_memory.md) and [takeovers](takeover_of_many_backlogs.md) could still fill a node.
