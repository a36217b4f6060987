# A node that inherited many full backlogs at once died each time that it started

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_node_takes_over_no_more_backlogs_at_once_than_it_has_memory_for` and `a_node_stays_within_its_memory_beside_the_backlog_of_a_far_larger_one` in `crates/freshet/tests/cluster/greedy/lasting.rs`; `a_load_gives_way_only_if_waiting_can_bring_it_memory` in `crates/governor/src/tests.rs`

## How it showed

Twelve namespaces, each with 56 MB unindexed, fell to one node of 1 GiB. It passed its memory 16 times in 160 s and answered nothing, even once there was an indexer. A node of 200 MiB also passed its memory with one backlog of 192 MiB.

## Cause

A node that is short of memory begins no further opening. But all twelve had begun before it was, and a backlog was charged only once it had been replayed.

## Fix

A replay goes in steps: downloading an entry, decoding it, and building its chunk. Each begins only if it fits beside the process's resident memory, and beside the most that the other steps under way can take.

- If it does not fit, and other replays or backlogs will give memory back, the claim ends as a failure of the bucket does. The next request or sweep tries again. A claim also gives way if memory becomes tight while another is under way.
- If there is nothing to wait for, the node seals the log unread and sets the namespace aside, with an error that names `--memory`. It can be deleted, and is tried again ever less often.

## Cost

Namespaces that do not fit get 503s until others have been indexed, and their logs may be read more than once. A backlog that is too large for its new owner is neither served nor indexed until that node has more memory, or no weight.
Large entries are decoded one at a time on a small node. As with a damaged namespace, deleting one that is set aside forgets the receipts in its unread log.

## What failed

At first a replay only gave way when memory was tight, which is measured every 50 ms. The chunks that it had queued were built meanwhile, and on a very busy machine the node still died once.

## Attempts to break it

Its author tried first. Twelve backlogs of 55 MB fell to a node of 1 GiB at once. It peaked at 0.88 GiB, served six with no indexer, and all twelve once there was one. An entry shows its decoded size only once it is decoded. So one entry of very small values, from a far larger node, runs alone but can still take more than its step was expected to.

[The search for deadly requests](../deadly-requests.md) had four full backlogs fall to an equal peer, which opened them all, two of them beside unfinished uploads that held 500 MiB. Beside 880 MiB, it [set one aside](requests_set_a_backlog_aside.md).
