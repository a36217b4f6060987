# One controller, and a handover in which no query waits

## The problem
Three timers decided where a namespace lived: housekeeping, replication and shedding. They talked through shared fields, and had two ways to ask a peer for room and two to warm it.
At full load a rolling restart refused 1% of queries. A successor warmed a list of segments that a merge then replaced, a namespace that needed two nodes was left on one, and
every query waited out the handover's swap and then went to the new owner at once.

## A move is a follower that gets promoted
A follower already keeps the *current* segments warm, and already declines for lack of room. So a move now only asks its heir to follow, and hands over when the heir says that it is warm.
That replaced warming for handovers, the search for room, guests, and loading a successor's state from the bucket. The handover's `Prepare` is now one position, which the follower has nearly reached.

- **Guests are gone because declining does their job.** A namespace that left a full node is offered back to it every 15 s, and stays away for as long as it is declined.
- **Where every node overflows,** a limit of nine tenths would have left a joining node at 0.9 and the others at 3. So an heir accepts if it would be a tenth less full than the owner is. Each move then lowers the worse of the two, so no series of moves is a circle.
- **A stopping node first looks for room, and then insists.** If three nodes are silent or never warm up, it releases.
- **One budget paces moves:** 1 GiB on its way off each node. It replaced 128 actions at once, 32 moves a round, and two limits on a follower's warming.
- **A follower ranks in its cache by its owner's heat,** which comes with each assignment. That replaced pretended queries every minute.

## No query waits for the swap
The old owner answers while its swap is in flight, if its roster still shows the successor, and for one lease at most. [The model](../model/README.md) has the rule, and twelve new bugs.

| When the successor learns of the swap from the head, and not from the old owner | Verdict |
|---|---|
| It answers queries, and holds every change for a quarantine | Model-checked first. It needs a third state of an owner, which five kinds of change must each respect. |
| **It sits out a quarantine, as in a takeover** | Chosen: four lines. It happens only if the old owner dies within that one round trip, and the successor's follower answers meanwhile. |

Followers cross into the new epoch without the bucket, since the successor tells them where the old log ended. Its feed keeps its first entries for them, because the writes that were held
arrive before their first pull does.

The simulation's routers keep to the old owner for as long as it answers, so nothing would ever test the overlap. The fault `StallHandover` holds the swap's reply, or the reply to `Accept`, and writes through the successor.
Its first version could wait for ever for a write that it was itself holding up, which looked like a stuck cluster.

## One routing loop
The router had a path for replicas and one for the owner, two tables of hints and two of health. Now a lone owner is a replica set of one, so a forwarded request makes one look-up where it made three.
A 429 from one replica is tried on another, unless that has refused within 100 ms. Without that exception, an overload of all replicas would double its own refusals.

A detour used to begin only when a call *failed*, which a slow link never does and a cut one does after 4 s. A link in use is now pinged twice a second.

| A link is bad when | Verdict |
|---|---|
| No reply has come quickly for half a second, and then two pings in a row are slow | Built first. On a link that stutters, half the replies are quick, so it was never even doubted. |
| **Three of the last eight pings were slow,** until none was | Chosen. |

## A node's own health
| Who judges | Verdict |
|---|---|
| Peers evict a slow node | Each sees one link, and a node capped at 10 Mbit/s had evicted two healthy peers by just such reasoning. An evicted node also comes straight back. |
| **The node compares itself with the two that it pings, and gives up its weight** | Chosen. Pongs carry the figures, so it takes no message, and moving away is the controller's usual work. |

A handover needs the bucket, so a node that cannot write evicts itself through a peer instead. A withdrawal counts only once the roster shows it, so an outage that stops all writes makes nobody unready.

My first version withdrew nodes in the test of a starved machine, since stalls lengthen every delay. It would have done the same to an overloaded node, and passed the overload on. Now neither a node
that lacks CPU nor its word counts. The first limit for round trips, 120 ms, was about the mean of a link that stutters, so the symptom never lasted for 3 s.

## Measured
Six nodes, two routers (`--weight 0`), two indexers, the emulator at 100-200 ms and the generator, each on a virtual machine of 8 cores. The build had the controller, the routing loop and the self-check, and no LTO.
The load is the whole headline, sent to the routers. Every answer was checked, and none was wrong. Each row is one run, and the earlier figures, from 998813d, were taken through the nodes themselves.

    freshet bench headline --urls ROUTER,ROUTER --seed 1 --keep DIR --seconds 100

| Event | Before | Now |
|---|---|---|
| None | p99 44 ms | The hot namespace's p99 is 8-19 ms in each second |
| Each node gets SIGTERM and starts again, 14 s apart | 30,066 queries and 12,261 writes refused; hot p99 up to 3.3 s | None of 2.0 million queries and 409,000 writes is refused or fails. Hot p99 is 18 ms overall, and under 50 in 96 of 100 seconds; the others had 50, 56, 57 and 77. A stop takes 3-10 s |
| The hot namespace's owner is killed, and returns after 12 s | 3,004 queries refused | No query is refused. In the worst second the hot median is 211 ms and p90 240. The 914 writes that it held get a 503, and writes are back within 2 s |
| That node loses 40% of its packets | p99 7 s, for good | It withdraws after 5.6 s. The hot namespace is under 150 ms after 9 s, and all after 15 s. Meanwhile 56 queries and 1,853 writes get a 503. Nobody is evicted |

In three of the restart's four slow seconds, the other namespaces were just as slow, and the hot one moved in only one of them. I have not shown their cause.
Four seconds *before* the kill, 1% of the other namespaces' queries took 1.1-1.5 s for two seconds. That is unexplained too.

At a quarter of the load on one machine, the hot namespace had a second with a p99 of 137 ms just as its owner returned. The new process was the preferred node, and read the head to find out that it was not yet the owner.
It now asks the next node in rank first. The scenario that I wrote for that found a second way: a sweep opens the namespace on the heir, and local queries joined that opening. The runs above came before both fixes.

On one machine of 32 cores, which the four nodes share with the indexers and the generator, three alternating runs without LTO compared ec20cc5 with it plus the routing loop, the self-check and those two fixes.
The host kept its cores waiting for 54-168 s in each run.

    freshet bench scorecard --parts headline,rolling

| | ec20cc5 | With those |
|---|---|---|
| Headline: nodes' cores | 17.1, 15.9, 16.2 | 15.9, 16.7, 16.3 |
| Headline: p99, ms | 44, 18, 25 | 19, 40, 32 |
| Rolling restart: refused or failed | not run | none, twice |
| Its worst second's p99, ms | | **1,098** and 168 |
| Its seconds over 50 ms | | 11 of 57, and 7 of 52 |

So the target is missed there. The slow seconds come in spells of five to seven, which looks like a full machine and not like a handover, but I have not shown that.

## What it did not save
The aim was a thousand lines fewer. Without comments and tests, `ownership` (but for copies and sweeps) went from 2,291 lines to 2,470, and routing from 689 to 702. The self-check added 205 to `cluster`.
What was deleted came back as what a move now does better: a fallback when an heir is silent or full, waiting for replacements, dismissing followers, and the pings of links.
The gain is in mechanisms: one loop for three, one budget for four, and one kind of message for three.

Not done: a namespace's queries are still counted twice, by `Usage` and by the cache's heat, and a takeover and a follower still load their state by different code.
