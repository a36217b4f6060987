# Queries through an outage of the bucket

## The problem

A process gave or counted a yes only with a roster under a second old. So an outage refused every query, however warm, and a bucket of 1-2 s
made each wait for it. Yet a roll call needs no bucket: a takeover needs the word of two of three sponsors, and a proof needs two that have not given it.
The best possible is therefore every warm query, at its usual speed.

The limit of a second guarded only the fences that skip the sponsors, which is [evidence](evidence.md) that may be wrong. A node that was cut off fell silent before any evidence counted.

## The options

| Option | Verdict |
|---|---|
| Answer from the cache | Stale as soon as only some processes lose the bucket. It is planted as `answer-from-cache`. |
| Drop the limit, in three lines | It answered everything in a prototype. But one mistaken `freshet fence` makes any three processes stale that are cut off together, for as long as they are. It is planted as `canvass-needs-no-majority`. |
| **Ask a majority in place of the roster** | Chosen. A wrong fence now harms only a majority that runs without the bucket, which looks exactly like an outage from within. |

[The canvass](../crates/cluster/src/freshness/canvass.rs) is a question of its own. Pings do not say who sends them, and reach only some members. A roll call needs a callee that is fit itself, so a cluster
that once lapsed could never have recovered without the bucket.

It goes to every member, three times a second, and only once the roster is 0.6 s old. So it costs nothing in good times, and in an outage 660 small calls a second on each of 200 processes, by arithmetic.
That is quadratic. Asking only those who answered last would halve it, and would delay the news of an eviction. It has not been measured on a large cluster.

## What the rule alone did not give

| Found by | What | Change |
|---|---|---|
| Reading | A sponsor that lacks only the bucket is backed by the majority, since nobody has evicted *it*. It would vouch for ever for a frozen node that was wrongly fenced, where it used to take three frozen clocks | An answer names the members of a newer roster. The model finds the stale answer as `BUG_CANVASS_BRINGS_NO_NEWS` |
| Reading | An owner gave its namespace up once a write had been in flight for 120 s. So exactly the namespaces under ingestion would have stopped after two minutes | That time does not count while the node answers through an outage |
| Reading | Once evicted sponsors are asked for their word, a lone node is asked about itself, and did not heed its own word | It does. `lone-forgets-its-word` |
| Reading | A router probed its target before each attempt in an outage, which doubled the hops | Only for changes. A read is watched after 250 ms instead |
| Reading | Controllers took "ready" to mean that the bucket answers, and would have released idle namespaces | They ask whether the roster is read |
| An old test | A query on uncached data used to be refused for lack of a proof. It now waited 500 ms for its blocks, and left reads behind | It is refused before it sends any |
| Reading | A process that presumes death may have joined after the others were cut off, who then do not know its time | It also waits for the time that the lost process itself had given |

After a gap in its reads of the roster, each owner used to read each head, since the roster might have been put back. That was the stampede at an outage's end, with a p99 of 855 ms for 2 s in the prototype.
A roll call does not rest on the roster, so only a proof by the roster still needs that read.

Idle nodes used to give their sponsors up after five minutes, and could take none in an outage. That mechanism has gone. The price is that an idle cluster which is lost needs evidence too.

## Evicted sponsors

An owner and two sponsors that lost only the bucket held their namespaces' writes up for the whole fault, since nobody called an evicted process. A claimant now asks them too.
A call names one incarnation, so a later process at the same address cannot answer for it. If they are silent, an opening takes up to a second longer to find that out.

## Measured

Four nodes with one thread each, two indexers and the clients shared six cores, in a debug build, on a machine whose load was 60-70. Each second there were 1,000 filtered queries to 100 cached namespaces, and 400 writes.
So the share of all queries is that of the cached ones. Each row is one run. "Before" is `78f40ed8` with sponsors, in another's run of the same script.

| Fault | Before | Queries refused | A second's p99: median; worst | Writes whole after its end |
|---|---|--:|--:|--:|
| None, between the faults | | | 7-11 ms | |
| The bucket takes 1-2 s, for 30 s | Out for 29 s; 4,000 refused | 0 of 43,000 | 9; 79 ms | 0 s |
| It is cut off for 60 s | 59,364 refused | 0 of 73,000 | 15; 43 ms | 0 s |

[Later runs](recoveries.md) repeat these three times, and add half an hour. The nodes took about half as much CPU again in the outage as with a slow bucket. I had put that down to the refused writes, but they also sent [copies of requests that hung](throttling.md#copies-of-requests-that-wait).

The same script's other faults ran once each, on that build. The last five had 400 queries and 200 writes a second. No answer was wrong, of 753,000.

| Fault | Whole after its end, s |
|---|--:|
| A node is killed; paused; all restart in turn | 0; 6; 0 |
| Every process is killed; and its disk wiped | 13; 16 |
| The indexers are killed; paused | 0; 0 |
| Cache disks are full; the load doubles | 1; 0 |
| **Four times the load, for 20 s** | **51.** The clients themselves lagged by 26 s and dropped 68,000 queries, so this says little either way |
| Under a limit of twice the usual rate: a kill; a dip that refuses; one that queues | 0; 0; 0 |
| The bucket serves half of the usual rate; nine tenths | 1; 0 |

In the dips the cluster asked for 1.17 and 1.24 times what was served. These runs came before the changes to [the rate](throttling.md#a-second-look-at-the-bounds-that-were-missed) and to [a full restart](bugs/full_restart_under_a_limit.md).

## The checks can fail

| Planted | The model | The seeds | A recorded run |
|---|---|---|---|
| `answer-from-cache` | broken | the second | 8 stale answers in 100 s |
| `canvass-needs-no-majority` | broken | the 68th | It has no wrong evidence |

For the recorded run, the bug was compiled into the program. Without it, a run of 240 s with 55 faults kept every promise, and answered all 71 searches that it sent in an outage.

Two fresh seeds failed the new demand for answers. In each a namespace was being created as the outage began. It is rightly silent until its floor has that, so the demand now leaves it out, and the manual says so.
Two more failed because a namespace had just been opened, and its last answers still came from the bucket. The seeds now warm it until a round of queries reads no segment.

## The model

`outage.pml` first let each process read the roster and canvass at any moment, and did not finish in 42 million states. Both are at their worst at the boundary of a period, so they now happen only there.
With the sponsors taken as alike, the largest search has 1.6 million states. It takes the evictions of one story to be simultaneous. Marks are left to their own model, in which a sponsor may say yes at any time.
