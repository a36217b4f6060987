# A small node closes connections while a handover holds writes at the reference rate

- **Status:** open
- **Harm:** lost service
- **Test:** `a_node_of_two_gibibytes_has_connections_for_a_handover_at_the_reference_rate` in `crates/freshet/src/serve/budget.rs`
- **Left:** A node of under 6 GiB can have too few connections by default to hold 4,000 keyed writes a second through a handover, and then closes some unanswered. Nothing that was acknowledged is lost.

## How it showed

[The case of keyed writes around a stop](keyed_writes_after_a_stop.md) has nodes of 4 GiB. It passed at `2ccaaba`, but at `69a4e38`, where writes take longer, 2 of its 81,551 writes around the stop were closed unanswered. On nodes of 2 GiB it failed in each of three runs, on an overloaded machine. In one, 10,180 connections were closed unanswered. It breaks W7 and L7.

## Cause

This is inferred. The new owner holds writes for about 3 s while it reads their receipts, which takes 12,000 connections. A node has 2,048 for each GiB, and a full port closes those that have been silent for a second.
The test checks only that arithmetic, since the case itself needs several cores for a minute.

## What was considered

The default was doubled, which the runs above had, and that was undone: each connection can be made to hold 80 KB, and [several keys then killed a node](unfinished_requests_fill_memory.md). Loading the receipts while the heir warms would shorten the hold.
