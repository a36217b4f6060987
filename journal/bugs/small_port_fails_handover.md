# A small node closes connections while a handover holds writes at the reference rate

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_port_that_is_full_for_a_moment_closes_no_connection_unanswered` in `crates/freshet/tests/cluster/connections.rs`

## How it showed

[The case of keyed writes around a stop](keyed_writes_after_a_stop.md) has nodes of 4 GiB. It passed at `2ccaaba`, but at `69a4e38`, where writes take longer, 2 of its 81,551 writes around the stop were closed unanswered. On nodes of 2 GiB it failed in each of three runs, on an overloaded machine. In one, 10,180 connections were closed unanswered. It breaks W7 and L7.

## Cause

A handover holds writes for seconds, each on a connection of its own, so the port fills. A full port at once closed every connection that had been silent for a second. A busy client can take that long
to send on a connection that it has just opened, or be about to reuse a kept one.
A copy of the case showed both. Its router had 2 GiB, and its clients stalled for 1.1 s every few seconds. On `f357e41`, 17,570 new connections and 3,885 kept ones were closed unanswered.

## Fix

- **A full port makes room by its replies.** Each says `Connection: close`, which no request can cross. Newcomers wait in the kernel's queue, as before.
- **An idle connection with a key is closed only once the port has been crowded for 3 s,** and it has been idle for as long. It is spared while strangers have over a quarter of the connections.
- **A connection that has shown no key gets 3 s.** That falls to the old second once a quarter of the port has had to make room, which shows a flood.
- The socket is read once more before it is closed, in case a request has just come.

The limits on connections are the same, so [the memory that they can take](unfinished_requests_fill_memory.md) is too.
The test fails with `f357e41` and passes with the fix. The copy of the case then lost none of 64,470 writes, on a debug build. The case itself passed too: no write failed, and the slowest took 3.6 s.

## Cost

When a flood begins, or idle connections fill the port and no reply frees one, a newcomer waits up to 3 s where it waited one. While the port is full, clients must connect again after each reply.
A client that is silent for over 3 s in a crowded port can still have its next request cross the close, as at any limit on idle connections.
Writes are held for as long as before, and a key that needs more than its `max_connections` meanwhile gets 429s.

## What failed

Doubling the default number of connections let several keys kill a node, and was undone.
A first draft took strangers for a flood once they had crowded the port for 3 s. The stalling clients then still lost 452 writes.

## Attempts to break it

Only its author's. The three cases of [strangers](strangers.md) were run on a debug build and an overloaded machine. The two that fill a port passed. The third, which does not, ended in an eviction in one of eight runs.

Someone else ran those cases on a release build, and the third eight more times on a debug build. All passed. Six keys with unfinished requests took a node of 1 GiB to 570 MiB at most.
Strangers then opened 1,700 or 4,000 connections in pulses, timed so that each was a new flood. A kept connection was always answered and never closed, three nodes joined meanwhile, and nobody was evicted.
Every new connection was answered, after up to 3.0 s and 4.3 s, where `f357e41` took 1.0 s and 2.2 s.
