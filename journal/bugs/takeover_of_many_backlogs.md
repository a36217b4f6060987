# A node that inherited many full backlogs at once died each time that it started

- **Status:** partly fixed
- **Harm:** crash or hang
- **Test:** `a_node_takes_over_no_more_backlogs_at_once_than_it_has_memory_for` in `crates/freshet/tests/cluster/greedy/lasting.rs`; `a_load_gives_way_only_if_waiting_can_bring_it_memory` in `crates/governor/src/tests.rs`
- **Left:** A replay is not charged as it is read. So a node can still pass its memory when many full backlogs fall to it in the same second, or one that a far larger node took. `a_node_stays_within_its_memory_beside_the_backlog_of_a_far_larger_one` is expected to fail.

## How it showed

Twelve namespaces, each with 56 MB unindexed, fell to one node of 1 GiB. It passed its memory 16 times in 160 s and answered nothing, even once there was an indexer. The case does not pass yet: on a very busy machine the node still died once.
It then served seven of them with no indexer, and all twelve once there was one.

## Cause

A node that is short of memory begins no further opening. But all twelve had begun before it was, and a backlog is charged only once it has been replayed.

## Fix

A claim gives up its replay if memory has become tight, or is short, while another replay is under way. It also does so if memory is tight and the backlogs' pool is overfull, or short and over an eighth of the pool is held.
That ends as a failure of the bucket does, and the next request or sweep tries again.
A replay on its own goes on, so that a node can still open a backlog that a larger one took.

## Cost

Namespaces that do not fit get 503s until others have been indexed, and their logs may be read more than once. This goes by resident memory, which is measured every 50 ms, so it is not a strict bound.

## What failed

Giving way only once memory is short left too little room: the node died twice. Why it still dies once was not established. A replay looks at memory only when it is woken, and the chunks that it has queued are built meanwhile.

## Attempts to break it

This was only read, and nothing was found beyond what is left above. Replays that give way to each other leave the last one running, and each is counted out exactly once.
