# Choosing replicas, and routing among them

## The problem
Followers can answer for a namespace. Something must decide how many each namespace has, where they are, and which one gets each query, with no setting.
Before, the hottest namespace capped the cluster: under Zipf's law 32 machines served 12% of what they did with even traffic.

The options that lost below were thought through and not built, unless a figure is given.

## What "busy" means
[Shedding](shedding.md) used the time spent searching, against a limit that the operator set. On small machines it never fired, because the network
took most of the CPU and searching stayed far below the limit while queries were being refused.

A node now reports **how long its searches wait for a thread**, averaged over the last 32, and is busy from 2 ms. Whatever uses the cores shows
up there, since searching gives way to the network threads and to writes. Nobody has to know what a node can serve.

| Option | Why not |
|---|---|
| The process's CPU time | It misses other processes and the kernel's network work, and the simulation cannot see it. |
| Requests in flight | Those that wait for the bucket or for a confirmation use no core. |
| Latency as the router sees it | It mixes cheap namespaces with costly ones, and a router that sends little learns little. |

## How many
Waiting says that there are too few replicas, but not by how much: routers refuse the excess before the owner sees it. So the number **doubles** while most
replicas are busy, and a namespace reaches 8 in three steps. It can overshoot by a factor of two.

Waiting cannot say when to drop one either, since it is near zero at any load below saturation. Dropping on calm would therefore flap. Instead the number falls when the
*load* has been under half of its peak for 20 s. Replicas that were added for a passing cause, such as a noisy neighbour, go one at a time after 10 calm minutes.
That last rule can swing, with a period of 10 minutes.

## Who decides
The owner, which sends each follower its assignments once a second. They run out after 10 s, so no crash needs cleaning up, and followers outlast their owner.

| Option | Why not |
|---|---|
| The first *n* nodes in placement's ranking, with *n* in the head | A swap for each change, and no way to pass over a node that is full or busy. |
| Each router follows what it is asked for most | Behind a load balancer every node would follow every busy namespace. |
| Asking peers for their load first, as shedding does | Two owners would be offered the same room. An assignment is an offer that the node can decline, so the node itself keeps the account. |

Standbys are gone: the node that would take a namespace over is its first follower. That costs more, since a follower applies every write.

## Routing
Sets and loads come with replies. The router sends a digest of the set that it knows, so a set crosses once. A namespace without followers adds no bytes.

A node that has a replica answers by itself, which saves a hop. Other routers prefer the owner while the followers are there only for failures, because a follower's answer
costs a question to the owner too. Once they are there for load, routers take the better of two, or they would all fill the owner first and slow its writes.

A paused node sends no error. So a query that takes four times the usual is hedged, and its node counts as silent until it answers anything. Silent nodes get one
query in 250 ms. Only the queries of the first 15 ms after a fault need a hedge, which is why a budget of 5% is enough.

## Measured
On virtual machines with the bucket at 100-200 ms, in release builds without LTO. Every answer was checked, and none was wrong. Each figure is one run unless
several are given. **All of them come from before the last change below**, and only those marked *later* have the two before it.

### One hot namespace
    freshet bench replicas --urls URLS --query-rate 6000

| Nodes of 2 cores; 1,000 write batches a second | One | Eight |
|---|--:|--:|
| Highest rate with p99 under 50 ms for 8 s | 444 | 5,703 |
| Query p99 and write p99 at that rate, ms | 7; 246 | 27; 250 |
| Queries answered a second when offered far more | about 1,100 | not measured |
| From the load's arrival until refusals end, and until p99 stays under 50 ms | | 37 s and 40 s; *later*, at 5,000 a second, 25 s and 41 s |
| Replicas given back after | | 34 s; 38 s |

The ratio of 13 flatters. The single node's steps at 467 and 700 probably met a merge, and at 850 a second it refused only 2%. Against that it is 6.7, and against the single node's
saturated rate 5.2. **The target of 30 s is missed.** The first followers were not answering until about 15 s, and I have not found where that time goes.

A follower received 0.93 of the owner's log bytes over the network, downloaded the same segments from the bucket, and asked one question for every two queries. Its CPU was not measured apart.

### Zipf's law on 32 machines
    freshet bench headline --urls URLS --keep DIR --shard I/8 --write-rate 400 --zipf Z --query-rate RATE --warm-up 25 --seconds 10

| Traffic | Offered | Refused | p99 ms, by generator |
|---|--:|--:|---|
| Zipf | 24,000 | 0.1% | 6-27 |
| Zipf | 36,000 | none | 13-105 |
| Zipf | 48,000 | 0.2%, which is 1.7% of the hottest's | 28-48, but a miss for the hottest's |
| Even | 64,000 | 0.2% | 63-104 |
| Even | 88,000 | 9.7% | miss |

So Zipf traffic reaches 36,000, three times what it did, and 46% of the 79,000 that even traffic was served at saturation, or 56% of 64,000. **Even traffic reached 96,000
[before](benchmarks-scale.md#separate-machines)**, on other machines and in a build with LTO. Whether followers are part of that loss is not known. Each step up in rate also brought 10-15 s of refusals.
The last few refusals are probably one replica's, while others have room: a router does not yet try a second replica after a 429.

### The owner fails
A quarter of the headline's rates, with the whole cluster on one 8-core machine. `LOAD` is as in the [benchmarks](benchmarks-scale.md#failover).

    freshet bench failover $LOAD --node-flags "--cache-memory 6GiB"

| The hot namespace's owner is | Its busy namespaces until the takeover: p50, p90 ms | Over 500 ms | Queries failed through survivors | No write for, s |
|---|--:|--:|--:|--:|
| killed | 202, 223 | 0.1% | 0 | 1.9 |
| paused | 201, 225 | 0.5% | 0 | 2.5 |
| cut off from the bucket | 189, 228 | none | 0 | 2.5 |

Namespaces under 10 queries a second have no follower, and still wait 1.5-2.4 s.

### A rolling restart
    freshet bench handover --only rolling $LOAD --node-flags "--cache-memory 6GiB"

| Of about 36 s; three machines | Without followers | First version | *Later* |
|---|---|---|---|
| Seconds in which the hot namespace's p99 is over 30 ms | 20, 17, 11 | 28 | 21, 14, 10 |
| Its p99 in the worst second, ms | 365, 365, 369 | 397 | 279, 463, 311 |
| KB fetched for each query | 63, 66, 71 | 95 | 69, 53, 49 |

**The target of 30 ms in every second is missed, and followers do not help.** During a handover's swap neither owner can confirm, and a probe takes as long as the swap. To close that gap
the old owner would have to answer through the swap while its successor holds writes, which changes the rules of ownership and their model.

### What followers cost the headline
    freshet bench headline $LOAD --seconds 30 --seed 1 --node-flags "--cache-memory 6GiB" --binary BINARY

Six pairs, run alternately on three machines. The baseline is a build from shortly before followers, not the very commit before.

| | Without followers | With |
|---|---|---|
| Node cores | 2.42, 2.72, 2.81, 2.36, 2.47, 2.62 | 3.21, 2.89, 2.58, 2.47, 2.86, 3.35 |
| Query p99, ms | 2.9, 4.2, 4.4, 3.7, 3.5, 3.2 | **23.6**, 4.1, 3.7, 2.9, 3.5, **17.4** |

Cores are up 13% on average, against a limit of 10%. The p99 is level in four pairs and five to eight times worse in two, and a seventh run with followers had 9.3 ms. The cause is not known.

## What the measurements and tests changed
- **A lost follower is replaced only after 15 s.** Replacing it at once made a rolling restart worse than without followers: third nodes warmed up just before the restarted one came back.
- **A swamped namespace's replicas are multiplied by four**, since each step takes as long as warming does. The two runs that compare this had different rates.
- **The first follower needs a spell of 400 requests.** At first 50 quick queries were enough to start a download, which the tests that count a warm namespace's requests to the bucket caught.
  The price is that a namespace at 10 requests a second is unprotected for its first 40 s.
