# A shorter path from a request's first byte to its reply

## The problem
Without any search, the headline's network threads took 190 µs for each request, and [tuning which thread runs what](search-threads.md) gained 3%.
The aim was to make them do less.

## What a query did
Four nodes took 12,000 queries and 2,400 batches a second, on ten cores of an Intel Xeon that other work kept full. Builds had no link-time optimisation, which overstates the small functions.

| For each query | System calls | Sends; receives | `epoll_wait` | `futex` | `sched_yield` | Switches of thread | Moves between cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| `09e5dc34` | 10.1 | 2.9; 2.8 | 1.3 | 1.4 | 0.5 | 2.6 | 0.3 |

The network threads' time, by call stacks from `perf record -e cpu-clock --call-graph dwarf`:

| Stage | Before, % | What it has to be |
|---|--:|---|
| Searches that stayed there | 22 | |
| Linux, nearly all TCP | 12 | One read and one write for a local query, and three of each for a forwarded one |
| hyper, and the connection's timers | 8 | One pass over 200 bytes |
| Keys, checked before and after the body | 2.5 | One hash |
| The router, with its records | 10 | One lookup |
| Encoding and decoding between nodes | 5 | Copying 80 bytes |
| Links, the callee's task and the agenda | 10 | |
| Parsing, binding, planning and rendering | 11 | |
| The futures around those, and admission | 8 | |
| Writes at their owner | 4.5 | |
| Roll calls and followers' questions, without their system calls | 3 | |

**The cost is the amount of code that a query passes through, and not its instructions.** Callgrind, with a last cache of 128 KB, counts the lines of code that each step must fetch:

| One call of | Instructions | Lines of code fetched | µs in the profile | µs at two instructions a cycle |
|---|--:|--:|--:|--:|
| `authorize`, with a SHA-256 in software | 7,200 | 400 | 3.3 | 1.7 |
| Decoding a reply from its owner | 3,000 | 190 | 4 | 0.7 |
| `parse_query` | 30,000 | 750 | 14 | 7 |
| Closing a request's record | 1,700 | 130 | 3 | 0.4 |

A whole query could not be counted so, since a node under callgrind is too slow to keep its sponsors. Nor does it start, unless `rustix` is kept from looking for the vDSO.
So the floor comes from elsewhere: parsing, planning, rendering and TCP are about 25 of the 78 points that are not search.

## What was built
1. **[Our own end of HTTP/1.1](../crates/server/src/net/http/mod.rs), on `httparse`.** hyper passes a body through a channel, which polls the task again, and builds a map of headers for each request.
   We had also worked around it twice: to see a hang-up behind unread bytes, and to send a probe's byte ahead of its reply. Both are now plain calls, and a write no longer yields once for that.
   It is stricter than hyper: it takes no coding but `chunked`, and it ends a connection whose body it never invited.
2. **A key is checked once,** unless the body took over 0.1 ms to come.
3. **[Packed queries and answers](../crates/server/src/packed.rs).** Anything unusual keeps the form that can grow.
4. **Futures are built [apart](../crates/host/src/apart.rs).** In a release build the frame of `Owner::write` was 106 KB, that of `Node::serve` 16, and every poll touched each of their pages.
5. **A connection's and a link's timers are [polled only when they ring](../crates/server/src/net/dormant.rs).**
6. **A leader that is woken and gets no core is replaced.** The watchdog took such a leader for idle, and its successor would have waited for its lock on the poller.

## Figures
Two clusters ran over the same seconds, on the same ten cores. Latencies say little there, since the machine had twice as many runnable threads as cores.

| CPU of the nodes, µs a query | Before | With 1-5 |
|---|--:|--:|
| Ten-row namespaces: 3 nodes, 9,000 queries a second | 260 | 226 |
| A tenth of the headline's rows: 2 nodes, 5,000 queries and 1,000 batches a second | 528 | 499 |
