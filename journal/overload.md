# Overload: who waits on the network threads

## The problem

Once [followers had stopped flooding the bucket](late-owners.md), five times a cluster's capacity still gave a median of 5-8 s, and had a sound node evicted, in two runs of two.
Admission saw nothing: searches waited 10 ms at most. But the two nodes that could be asked had each declined about 10,000 forwarded calls for having been over 2 s on their way.

The network threads had one line of tasks. Thousands of clients' connections stood in it, and so did the task that reads a peer's link. So each ping, and each hop of each query, waited for all of them.
The design had assumed that tasks are so short that an excess gathers in front of the searches. That holds only while a node can route all that it is sent.

## What was built

1. **Three lines:** membership and roll calls; work that has been begun; and connections that are new or have become readable. The last gets at least one turn in 17.
2. **The door.** If over 512 connections have been unread for 250 ms, queries are refused whenever over 64 are. Writes are not, nor are the queries of a key that sends under half of the average.
3. **No hedge goes to an overloaded replica,** unless the first is silent. In two overloads 6,315 queries had been hedged, for 75,600 answers. This came last, and is in none of the figures below.

Threads of their own for membership were the first plan. A link's kind is known only after its socket has been given to a poller, and each roll call would wake more threads. It was not built.
Nor do other links between peers go first, since each reply would then be written alone.

## Figures

Three nodes of one core each, with `--lease 1s`, 60 namespaces of 768 dimensions, 100 writes a second, and a bucket of 100-200 ms. Capacity was 2,880 queries a second, and each overload lasted 12 s.
The machine was several times overloaded by other work, and capacity itself varied by half between runs, so only large differences count. Each row is one run at five times capacity.

| Build | Answered within 150 ms, as a share of capacity | p50 of answers; of 429s, ms | Writes' p99, ms | Evictions |
|---|--:|---|--:|--:|
| Before both changes to followers and these | under 0.25 | 4,573; not recorded | 19,825 | 1 |
| Followers mended | 0.04 | 8,094; 2,550 | 19,724 | 1 |
| And three lines | 0.64 | 102; 96 | 1,464 | 0 |
| And the door | 0.66 | 57; 14 | 1,027 | 0 |
| The same, in a quieter minute | 1.02 | 35; 3 | 686 | 0 |

At eight times capacity the door took the median answer from 1,226 to 202 ms, and writes' p99 from 1,240 to 836 ms.

With sponsors in place of the lease, two runs at five times capacity evicted nobody, but answered only 0.18 and 0.30 of that capacity within 150 ms, with writes at a p99 of 2,260 and 893 ms. Admission then still allowed such nodes the bursts of one that waits for the bucket.

## What is left

The aim is that every 429 comes within 50 ms. In the best runs nine in ten came within 29 ms at twice the capacity, and within 63 ms at five times.
By reading, the slow ones come from an overload's first second, in which a lane lets its queue grow in case it is a burst, and then sheds it.
