# Standby copies, spikes, and a failure at 70% of capacity

All runs shared a virtual machine with many compilers, and are of builds without link-time optimisation across crates, except those of the build before. Each is a single run, so only large differences count.

## Cold failovers

The mean namespace in use gets 1.3 queries a second, and a follower needs ten. So a lost node's queries read their rows from the bucket, at five times the CPU, until all its data had been downloaded again.

| Option | Verdict |
|---|---|
| A follower for every namespace in use | It takes memory for each index, a feed and four tasks. Memory is what such nodes lack. Not built |
| The next node in rank reads the heads by itself | It cannot tell which namespaces are in use, and would pay a GET for each look. Not built |
| **The owner sends its list of segments when that changes** | Chosen. The holder needs no new state but one field in its cache, and dead segments leave as those of any closed namespace do |

- **Rows too, where they fit.** With only the index, a query still reads the bucket. Indexes rank first, so a small drive holds just those.
- **A class, and not a discount.** Ranking copies at a fraction of their heat would still let a small one displace a large namespace in use. They also leave room for the largest one in use to be rewritten.
- **An owner's word confirms nothing.** One that had been replaced could otherwise keep purged rows on a disk for ever. So the holder still reads the head as often as before.
- **Two copies if the next in rank shares the owner's zone.** The best of the other zones is just the node that takes over when that zone is lost.
- **Use is counted in seconds with requests.** At first it was the time from the opening to the last request, so one burst of warm queries set off a download, which a test of the promises caught.
- **The copy brings its owner's heat,** so that after a takeover its index is read into memory at once, with no rent to pay.

`freshet bench standby` has 1.6 GB in 36 namespaces on three nodes, with memory for a tenth on each. One is killed.

| | p99 of its namespaces in each second, ms | GETs of segments for each query |
|---|---|--:|
| Before | 2,458; 1,917; 1,458; 389; 12 | 2.44 |
| With copies | 1,589; 442; 35; 13 | 0.19 |

The first two seconds are the takeover. At this size the download takes two more. At the reference size it is 0.7 TB.

At a fifth of the headline, the nodes took 3.36 cores with copies and 3.23 with them switched off, and p99 was 11.0 and 9.5 ms. That is within what such runs differ by, and does not rule out a few percent while copies are first made.

## A spike

`freshet bench spike` takes one namespace from 5 queries a second to 3,600, on nodes of one core. The 1,200 of an earlier review now fit on about one.

| | Seconds until p99 stays under 150 ms | Calls refused for good |
|---|--:|--:|
| Before | 8 | 4,384 |
| A swamped owner's first followers need not be repaid; ticks of 100 ms while they warm; a standby copy | 6 | 2,156 |
| And the overload itself wakes the controller, which waits for 0.6 s and not 1.5 | 5 | 1,631 |

In the last row no call that was made after the third second failed. The price is that a burst of under a second can now cost three downloads.

## A failure at 70%

I had guessed that the survivors were slowed by opening namespaces. Their metrics, twice a second, showed something else. The hot namespace kept two nodes at 60-70% each,
so the one that was left had more than it could serve until a new follower was ready. Then seconds' worth of held queries came at once, and passed for an overload.

1. **Held queries wait in one line of their own** for each key, which gets one turn in a round and refuses nothing.
2. **The controller ticks every 100 ms** just after an eviction, and while a follower that is needed warms.
3. **A spare replica,** if the loss of one would fill the others' nodes.

Six nodes of one core get 4,800 queries a second. "Before" is `freshet bench overload --nodes 6 --capacity 6900`, which has no zones. The others are `freshet bench zones`.

| The hot owner is | Build | 429s | Refused for good | Its namespaces' p99, ms | The others' p99, ms | In their worst second |
|---|---|--:|--:|--:|--:|--:|
| paused | Before | 9,770 | 1,330 | missed | 71 | |
| | 1 and 2 | 0 | 0 | 926 | 14 | 28, from 7 |
| killed | Before | 4,613 | 0 | 3,047 | 37 | |
| | 1 and 2, just after loading | 13,961 | 1,050 | missed | 242 | 614 |
| | 1 and 2, on the same data later | 0 | 0 | 1,950 | 20 | 52, from 6 |
| | All three | 0 | 0 | 1,098 | 21 | 50, from 9 |

The first two changes were not measured apart. The bad run is what led to the third, but its conditions were not repeated. Writes were back in 1.8-2.2 s.

**The others' p99 still rises, for two seconds.** Probes and the clients' new connections are the suspects, and neither was measured.

When one zone of three went silent at half the capacity, nothing was refused, writes were back in 2.8 s, and every second after the third had a p99 of 40 ms or less.
A rolling restart had 9 seconds of 110 over 50 ms, up to 219, so **that target is missed.** Two of those came before the first stop. As it began, the two nodes that had just been woken refused 148 writes as held through their pause.

## Zones

A follower in the router's zone must still ask the owner, so it saves no trip across zones. But that question is 85 bytes and is shared, where a query and its reply are kilobytes.
Going only by load would miss a follower that is slower because it has less cached. So a router keeps each side's usual time, and sends one query in 64 to the other side.
With that, 2,400 queries and 200 batches a second sent 3.6-3.8 MB a second between zones, in three runs. Without it they sent 4.3, in one.

## Not built

- **Serving the newest query first** in an overload's first seconds. More answers would be in time, but the oldest would wait until the whole backlog had gone, so a stall would pass for an overload.
- **Standby copies of a spread namespace.** No one node could hold them, so each segment would need its own holder.
