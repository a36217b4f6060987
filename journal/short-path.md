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

**Each step takes two to seven times what its instructions need, most likely because its code is cold.** Callgrind, with a last cache of 128 KB, counts the lines of code that each step must fetch:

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
7. **A link's writer is a task of its own, and a roll call is answered without one.** Wrapping the reader and the writer as in 5 had cost as much as it saved.

## Figures
Two clusters ran over the same seconds, on the same ten cores. Latencies say little there, since the machine had twice as many runnable threads as cores.

| CPU of the nodes, µs a query | Before | With 1-5 |
|---|--:|--:|
| Ten-row namespaces: 3 nodes, 9,000 queries a second | 260 | 226 |
| A tenth of the headline's rows: 2 nodes, 5,000 queries and 1,000 batches a second | 528 | 499 |

That is one pair of runs each, with 13% and 5% saved. The steps were not timed apart, since a build took seven minutes and two runs differ by more than one step gains. By the profiles before and after,
in points of the network threads' time, they gained about: HTTP 4, packing 3.5, one check of the key 0.5, and the futures 1. Step 6 was not timed.

A later build had all seven, and also other changes, such as the marks in roll calls. Against the same first build it took 259 and 248 µs on ten-row namespaces, against 290 and 279, **but 487 against 494 on the second load**.
Beside the build with 1-5 it took 267 against 264 on the first. So step 7 shows no gain, and **the gain on the headline is between 1 and 5%, far from the aim.**
A release build probably gains less, since link-time optimisation removes some of the same calls: it took 406 µs on the second load before any of this.

## What was not built
**One loop for each core, with a query as a plain call.** The profile gives the agenda, the tasks and their wakers 3-4 points, and waking the search threads about 1. The rest is code that a loop would run too.
[Three leaders with their own sockets](tail-latency.md#what-failed) had already gained nothing, and searching on the thread that serves sockets [costs more than the hand-off](search-threads.md).
A path for warm queries that skipped the router and the handler might save 15 more points, or 6% of a node. But it would repeat their rules where no simulation runs them. This is an estimate, and not a trial.

| Tried or weighed | Result |
|---|---|
| The program's code on huge pages, again, and on this other processor | 406 µs became 399, as on Zen |
| Each node pinned to one core, so that nothing moves | 181 µs against 220 on ten-row namespaces, but the core was full and queries were lost. Runs apart, and so weak evidence |
| A brief search also wakes the medium lane, if that had a search of its own in the last 3 ms | [Built](prototypes/dozing-lane.patch), in the hope of the 3% of never searching on the network threads. One pair of runs on the second load showed nothing: 525 µs with it, and 520 without. It has not run at the full rate |
| Asking a third sponsor sooner than 2 ms late | Not tried. A stalled sponsor is passed over after its first late call, so each stall delays only 2 ms of queries |

## Saving the hop
A load balancer cannot compute our placement, and cannot learn it from replies without a script. Copying nginx's or Envoy's hash would tie placement to one of them, and to its list of addresses.
So ownership follows the requests: [the node that over four fifths of them come in by](../crates/ownership/src/placement/entrances.rs) ranks first for that namespace. The move is an ordinary handover, which that node may decline.
Only the ranking in the controller changes. Claims still go to the node that the name picks, so no rule of ownership does.

It needs a flag. A client that knows one node looks just like a hash, and would gather all its namespaces there. A header would have let any tenant choose its node.
While only some nodes have the flag, a busy namespace can go back and forth. The gain is that of sending queries to their owners, which took 7-12% off the headline's queries in an earlier trial. It was not timed again.
The recipe for nginx was checked to send each of a namespace's paths to one server. That for Envoy was not run.

## What is left
Of the network threads' time, TCP is 13 points, searches 22, and parsing, binding, planning and rendering 12. No other function has over 2. Each roll call is still four sends, which come to 0.8 a query on the headline.
