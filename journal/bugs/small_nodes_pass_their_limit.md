# Nodes of 256 and 512 MiB passed their limit, even in ordinary use

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `cold_searches_of_long_vectors_fit_a_small_node` in `crates/freshet/tests/cluster/greedy/small.rs`; `the_program_and_the_reads_are_taken_off_the_pools_and_a_margin_is_left` in `crates/freshet/src/serve/budget.rs`; `a_node_refuses_to_start_unsafely_or_misconfigured` in `crates/freshet/tests/cluster/access.rs`

## How it showed

Cold searches took a node of 256 MiB to 278 MiB, and [six keys](scattered_reads_fill_memory.md) took one to 332 MiB. Four hybrid queries at once over 10,000 passages killed one, and twelve searches that returned long vectors killed one of 512 MiB.

## Cause

Nothing that is uncharged shrank with the node. Turns to pin blocks had 64 MiB, a search's window up to 96 MiB, reads of records 128 MiB and 682 connections, and the program itself about 50 MiB. The watch did not count the program's pages at all.

## Fix

[The budget](../../crates/freshet/src/serve/budget.rs) takes 64 MiB off for the program, and gives a quarter of what the cache leaves to reads. Turns, windows, reads in flight and their connections all follow from that quarter.
The watch counts all resident pages, and a small node is tight and short further below its limit. Under 256 MiB the default cache is less than a quarter, and a node of under 200 MiB refuses to start.

## Cost

A node of 256 MiB has pools of 40 MiB where it had 64, and one of 512 MiB has 112 where it had 128. A large cold search takes up to eight times as many round trips on the first, and twice as many on 1 GiB.

## Attempts to break it

The first and the last test fail on a build of `384653b0`, the first because a lone key's four searches are refused for memory. The second fails with the old pools.

The first form of the fix was not enough: the six keys still took a node of 256 MiB to 298 MiB and to 261. That led to [an old log entry](old_entry_fills_a_small_node.md), to [uncharged lists](uncharged_lists_add_up.md), and to smaller limits on reads.
After those, on development builds and a very busy machine, three rounds of the six keys peaked at 241 MiB on 256, and at 177 on 200. An earlier build had reached 455 MiB on 512.
Two runs of crowds of heavy requests over four million rows peaked at 246 and 218 MiB on 256. Someone else found that ordinary use now passes on 256 and 512 MiB.

**At 256 MiB the margin is thin.** It rests on a watch that looks 20 times a second, and under those attacks such a node refuses nearly every heavy request.

Someone else sent 16 cold queries to real nodes of 8 GiB, 1 GiB and 256 MiB: vector searches, orders, a glob, a text search and a sum, over up to four million rows. Every answer was the same on each, but that the smallest node gave three a 413: 300 rows with vectors of 4,096 dimensions, and pages of 5,000 and 10,000 rows.
By reading, `freshet dev` now does not start if its nodes' shares are under 200 MiB each, as with three nodes on a machine of under 800 MiB.
