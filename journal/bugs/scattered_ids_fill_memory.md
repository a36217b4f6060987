# A small write with scattered ids killed the owner of a large namespace, after it was logged

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `scattered_ids_are_looked_up_a_window_at_a_time` in `crates/search/tests/search/many_rows.rs`; `a_key_that_has_every_turn_and_a_long_queue_keeps_no_other_key_waiting` in `crates/namespace/src/pins.rs`

## How it showed

Five namespaces each had four million ids of 64 bytes. One write to each deleted 20,000 of them, from all over. Their owner, a node of 1 GiB, passed its memory in two seconds.
The entries were in the log by then, so the next node had the same work to do. By reading, one namespace with a gigabyte of ids would have killed every such node that opened it.

## Cause

To hide the rows that an entry replaces, its ids are looked up in every segment. That started afresh in each round, and so kept every page of ids that it had read. Nothing counted those.
Opening without a checkpoint, publishing, following a head and judging tombstones did the same.

## Fix

[The look-ups](../../crates/search/src/segment/lookups.rs) keep their place, ask for a window of blocks at a time, and let go of those that are done with. Those that need over 2 MiB take turns, apart from queries.

## Cost

Where the ids are not cached, a commit or an opening takes one or two more round trips for each window of them. A window is 16 MiB on a node of 1 GiB, and a sixteenth of the pool for requests on larger ones.
Four full windows are read at once, or five for two keys.

## Attempts to break it

[The search that found it](../deadly-requests.md) was run again after the fix. The five writes then took the node to 436 MiB, and their replay took the next to 376 MiB. The counts were right.
The test with an unlimited window stands for the old code. The random histories of that crate now make their look-ups through this one, with nothing in memory.

Someone else read the look-ups and their callers, and found no wrong mark and no circle of waits. They added `one_set_of_lookups_serves_a_whole_history_through_any_window`, which checks every kind of change against a plain map,
through windows from one byte up, with a cache that changes in each round. It passed 300 seeds. On real nodes, a follower that was stopped amid scattered deletes and overwrites caught up and counted rightly.
One key's cold deletes in 16 namespaces of a million ids made another tenant's 100 cold deletes take 3.6 s, where they took 0.6 s alone.

So turns are now shared among keys, those of queries too. The next goes to the key that holds least, and while one key has them all, one more is kept for the others. The test fails without that turn.
In the same attack the other tenant's deletes then took 0.7 s, and 0.5 s alone.

Someone else had 30 clients of six keys hang up on 1,075 cold exact searches, at random moments, on a node of 512 MiB. Afterwards no memory was reserved, four such searches at once were answered, and an answer was as before. Turns for ids, which have the same code, were only read.
