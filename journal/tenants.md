# Keeping one tenant from harming the others

## The problem
Requests within every documented limit could kill a node, or stop it for everybody else. `freshet bench hostile` plays such abuses against a node of four cores and 4 GiB, while
a bystander with another key makes 200 checked queries and 20 writes a second. It was written first, so that each abuse was seen to work.

These are from virtual machines of eight cores, built without link-time optimisation. "Before" is `3135796`, one run. "After" is the range of three runs, in none of which a request of the bystander failed.
Rows marked * were run "before" on a shared machine. *Calm* is the time from the abuser hanging up until the end of the first 50 ms in which the node used under one core, so 50 is the least.

| Abuse | Before | After: query p99, ms | Write p99, ms | Peak MiB | Calm, ms |
|---|---|--:|--:|--:|--:|
| None | | 2.0-2.4 | 202-203 | 71-77 | 51 |
| A patch by filter that comes to 24 GB * | the node is killed | 8.1-8.3 | 203-205 | 554-556 | 102-103 |
| A query for 6 GB of rows * | the node is killed | 4.7-14.5 | 214-262 | 1,567-1,585 | 153-156 |
| Millions of booleans in the backlog | query p99 64 ms; 2,663 MiB | 2.8-3.3 | 202-204 | 627-686 | |
| Bodies of 15 million values | 78 failures; 2,299 MiB | 18-33 | 206-225 | 671-683 | |
| A slow filter on 20 large rows | 311 failures; calm after 3.4 s | 2.3-3.5 | 202-204 | 222-225 | 50-51 |
| Filters of a million values | query p99 535 ms | 7.3-8.8 | 206-210 | 311-336 | 102-103 |
| Slow conditions in eight namespaces | 276 failures; not calm after 10 s | 3.0-6.8 | 202-206 | 449-459 | 50-103 |
| Eight clients of exact searches | query p99 24 ms | 3.9-5.1 | 202 | 995-1,023 | 51-103 |
| Gzip, both ways | 56 failures | 16-25 | 207-247 | 716-757 | 101-102 |
| One key fills the node's backlog | 290 failures | 17-21 | 211-213 | 840-900 | |
| One key takes every connection | 699 failures | 2.4-2.9 | 202-203 | 74-77 | |
| 800 patches to uncached rows | 732 time out, and then a delete gets a 503 | 2.3-3.1; all 800 are served | 199-203 | 269-415 | |
| An exact search, an export and two by-filter writes | finish | 2.5-3.4; all finish | 199-203 | 729-770 | |

After the query for 6 GB the node needs over 100 ms, probably to free a gigabyte. On a machine with 40 runnable threads for 32 cores, the abuses that send large bodies took the bystander's query p99 to 100-780 ms, and once
got it 429s: reading bodies is not shared fairly, and it competes with brief searches for the network threads.

## What it costs
**The target of under 3% of the headline's CPU is not shown by timing.** `1055f5a` and its parent ran alternately, twelve times each, on four virtual machines of eight cores:
`freshet bench headline --scale 0.2 --seconds 10 --warm-up 4 --seed 1 --keep DIR --binary BUILD`, without link-time optimisation.

| | Nodes' cores: mean | Range | The generator's cores, for the same work |
|---|--:|--:|--:|
| Parent | 1.92 | 1.45-2.28 | 0.347 |
| With metering | 2.02 | 1.40-2.54 | 0.356 |

That is 5% more, or 2.6% after allowing for the machines' speed as the generator shows it, and the runs differ by far more than either. In a profile of the nodes, the functions of the governor and of
admission together took 1.5%, of which some was there before; that leaves out counting that is inlined. No counted cost moved beyond its tolerance, though the future of a query is about 250 bytes larger.

## Interrupting work
| Option | For | Against |
|---|---|---|
| Every loop saves its place and returns, as it does for a missing block | Work could move between threads, and be resumed | Filter plans, the tail, binding, parsing and resolving keep no place. Each new loop would need a state machine |
| Pause the thread in place, and resume it in turn | Exact shares | A paused thread that holds a lock can stop all those that run, and one step that does not count still holds its core |
| **Unwind to stop, and let the kernel share the cores** | One line in each loop, and no error to pass up. Work that never counts still delays nobody | Shares are only as exact as a count of threads. Code that counts must change nothing shared |

Only the last was built. The first two were ruled out by reading, so there are no figures for them.

A key gets as many threads in a lane as there are cores, and as many again for its namespaces that have none. The fair queue still decides who gets a place that frees.
Admission had two rules to keep long searches off the network threads, and both trusted the forecast, which knows nothing of the size of rows. Now the brief lane has a queue of its own, and a search that has used 4 ms there is
unwound and its query run again in the query lane. That wastes the 4 ms, and needs no saved state. Shared scans of a tail use the same way out.

**A mistake.** A round of the fair queue calls itself overloaded when its first member has waited long. With places, an abuser waits for its *own* threads, so every key was refused: 1,353 of the bystander's queries in one run.
That rule now holds only while no place is spare.

## Memory
Fixed shares waste most of a node that has one key, and half for each key lets two take everything. So a key may hold three times what is free, which needs no list of keys. Small reservations may go further, because the commonest
deployment has one key for all its namespaces.

Charges are estimates, made where rows are parsed, read and written. An allocator that counts would be exact, but would tax every allocation of every small query. Instead the node reads its own resident size twenty times a second, and
refuses large requests while that is near the limit. No abuse above came near it, so only a unit test exercises that.

A bulk load of 400,000 rows of 768 dimensions, into one node with a cache of 256 MiB, peaked at 1,025 MiB with `--memory 64GiB` and at 481 MiB with `--memory 1GiB`. The smaller backlog cost
speed: 10,400 rows a second against 28,500. That is one run each on a busy machine, of `freshet bench headline --dimensions 768 --nodes 1 --indexers 1 --namespaces 4 --rows 400000 --largest 150000`.

The backlog counts 40 bytes for each value after a row's fourth. Counting from the first made ordinary rows of six small attributes larger than before, which the simulation's small limits showed.

Not done: the blocks that cold queries pin still have [their own budget](memory.md), which waits where the governor refuses.

## The write jam
The dry run of a patch fetched its row, and then dropped it, since the cache keeps whole parts and not rows. So the sequencer fetched it again, one batch at a time: seven batches a second.
Keeping the dry run's *result* would have needed a record of all that was written since. Keeping its *blocks* cannot be wrong, since the sequencer still resolves against the current state. If a merge has moved the row, the write is handed back to fetch again.

## Containment
The first design set a namespace aside after four takeovers in a row that nobody survived. **It failed 6 of about 15,000 seeds.** In four, a failing network had evicted healthy nodes that often, and a sound namespace then stayed unavailable for minutes. One deleted
a namespace whose unread log held receipts that were still owed, and one "deleted" a namespace that had never been created. A process cannot tell another's death from its eviction, but a deadly namespace outlasts a storm. So the failures must now last five minutes, which is also
how long receipts do. The price is five minutes of crashes before a namespace is contained.

Not built: trying a suspect alone. A thousand innocent namespaces would then reopen one at a time. Random pauses separate them instead.
