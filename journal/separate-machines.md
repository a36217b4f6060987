# Growth and zones on separate machines

Processes on one machine share its cores, and have no network between them. That leaves two questions:

1. Do queries a second grow in step with nodes under uneven traffic? The aim is 80% of linear from 4 nodes to 32. An [early build](benchmarks-scale.md#separate-machines) gained nothing beyond 16.
2. What do roll calls and the loss of a zone cost, with 1-2 ms between three zones?
3. Do 100 million rows serve 200 filtered queries a second during ingestion? They take 37 GB in the bucket and as much in the caches, and one shared machine had room and time for 8 million.
4. The first run on 32 nodes showed what the busiest namespace's owner and followers waste. Do the changes for that help?

The third is answered [with spread namespaces](spread-namespaces.md#a-hundred-million-rows). **No answer was wrong in any run.** Each figure is one run.

## The machines

Each node had a virtual machine of 2 cores. The emulator, at 100-200 ms, had one of 8, and so had each of up to three generators. The network was tunnelled in software, and the host took processors away.
A full node got only 0.8 of its 2 cores, so **these figures show growth, and not what a core can do**. A round trip took about 2 ms when idle, so no delay was added between zones.

    freshet node --create-cluster --exclusive-name true --cache-memory 4GiB --cache-disk 8GiB ...
    freshet bench ramp --urls URLS --seed 7 --keep DIR --shard I/N --start-at TIME --query-rate RATE --warm-up 100 --seconds 96

That is the headline's data under Zipf's law, which gives one namespace of a million rows 13% of the queries, with 400 batches of writes a second. Steps lasted 8 s, and were 5% of `RATE`. Warm-ups were 15-100 s.

## Growth

| Nodes | Build | Highest step with under 1% refused | Its p50; p99, ms | Of linear | Most answered in any step |
|--:|---|--:|---|--:|--:|
| 4 | `78d26876` | 3,200 | 50; 307 | | 3,270 |
| 12 | | 8,400 | 42; 295 | 88% | 10,060 |
| 32 | | 12,600, and then a collapse | 14; 130 | 49% | 20,200, with 9% of the busiest namespace's queries |
| 4 | With the four changes below | 3,500, the last step offered | 43; 201 | | |
| 32 | | **19,600** | 51; 1,245 | **70%** at most | 21,800, with 90% of them |

**The aim of 80% is missed,** though 32 nodes now serve over twice what 12 do. A limit on p99 could not be the measure here: on four nodes it went from 80 ms to 600 and back between steps, and one stall had a fifth refused at 2,100 a second.
But it is worse on 32, where no step of the last run kept it under 150 ms.

A first run on 32 nodes is left out. Its only indexer shared the emulator's machine, and was evicted whenever that was full. There the busiest namespace had most of its queries refused for a minute, while its followers warmed at the emulator's limit of 500 MB/s.

### What went wrong, and what was changed

The busiest namespace needs 25-31 followers on such nodes.

| Seen on 32 nodes | Change | Afterwards |
|---|---|---|
| Two dozen followers downloaded a new segment at 3 MB/s each, and their queries made up to 15,000 reads a second. We infer that they had stopped waiting for it, which they did after 5 s and its bytes at 20 MB/s | A follower [waits 30 s longer](../crates/namespace/src/warming.rs), since it has the old segments to search | Under 4,000 requests a second in all, up to 21,000 queries. One such burst came in the overload, and was over in 10 s |
| Its owner served all those followers and as many queries as any of them. Writes took 2-8 s | With eight replicas or more, routers [pass over the owner](../crates/server/src/routing/peers.rs) | Writes took 0.3-0.75 s at the median, at every rate |
| A follower asked a late owner every 10 ms | Each unanswered question adds 10 ms to the spacing. By arithmetic that costs a follower's query about 15 ms where owners have no sponsors | Not measured apart |
| An owner that was silent for 40 ms set off 30-130 probes a second in the cluster, of 70 reads each. They answered under one query a second | After a false alarm, wait 300 ms for the next 10 s | 4-35 probes a second, up to 21,000 queries |

The four were measured only together. **The last was then taken out again**, since the guarantees promise 40 ms. It is in `ec5dd3e2`. So today's build may do worse than the table's last row.

### The collapse

Those 15,000 reads a second were more than the emulator could serve. Reads of the roster then took over a second, so every query waited for a proof, and the nodes read the roster 2,700 times a second.
Nodes whose path to the bucket looked worse than a neighbour's withdrew or were evicted. Their namespaces opened cold elsewhere, which kept the emulator full. For a minute, 40-70% of all queries failed.
One trigger is now rarer, but **the feedback is not fixed**. A store that limits a whole cluster's requests, as S3 does for each prefix, could set it off.

## Roll calls

Twelve nodes in three zones ran `freshet bench headline --urls URLS`.

| p50; p99 in ms | Sponsors | `--lease 1s` |
|---|---|---|
| 600 queries a second | 8.4; 20 | 5.3; 13 |
| 3,000 | 10.5; 38 | 5.4; 40 |
| The busiest namespace's among those | 19.7; 58 | 9.5; 60 |
| 400 writes a second beside them | 242; 295 | 410; 606 |

So trusting no clock costs a query 3-5 ms at the median, or about two round trips: the rest of the roll call that is under way, and its own. A follower in the router's zone saves no time, since it asks the owner, which calls the roll.
At 600 queries a second, pings and roll calls sent 0.1 MB/s between zones, feeds and questions 0.4, and forwarded requests 0.9.

## A zone's loss

The same cluster had 4,000 queries a second, which is about 60% of what eight such nodes can serve. The zone of the busiest namespace's owner was cut off from everything. Clients used only the other zones.

| | Measured | Target |
|---|---|---|
| The four evictions | after 0.8, 1.1, 1.4 and 2.6 s | |
| Writes to that namespace are back | after 7 s | 3 s for one node |
| The first second with p99 under 150 ms | the 14th. Two later ones had 152 and 160 | the sixth: **missed** |
| Queries refused | 911, or 0.5% of the 45 s | none |
| Writes with an unknown outcome | 1,166, or 3 s of them | |

The owner was the last to be evicted. Then 330 takeovers and their cold queries made over 40,000 reads in 10 s, on nodes that were short of CPU, and the busiest namespace took about 4.5 s to open among them. Nothing was changed for this.
Opening the busiest first is the thing to try.
