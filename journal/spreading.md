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
