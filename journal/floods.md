# Floods: keys take turns at the port, the bucket and the caches

Threads and memory were [shared among keys](tenants.md). The kernel's queue of connections, the devices' queues and the network threads all served in order of arrival.
The aim was that a flood at most doubles another key's p99. **It is met only for connections without a key, and there barely.**

These are single runs of `freshet bench hostile`, on a machine shared with many compilers. Alone, the bystander's query p99 was 4-7 ms. In the floods of connections it makes every fourth query on a new one.

| The flood | Before: p99, ms | First change | Second change |
|---|---|---|---|
| 16,000 silent connections | 2,448 | a lobby: 84 | slow starts, and spaced sweeps: 7 |
| 16,000 whose headers never end | 2,509 | 42 | 14 |
| 16,000 with a key, each asking once a second | 114, and 68 failures | 47, and 153 failures | and the door counts all requests: 92, and none |
| 500 clients of cold queries | 2,234, and 1,403 failures | turns at the devices, and shares of the caches: 85, and none | |
| 500 writers of 50 rows | 195 | a budget for work in place: 52 | |
| Queries for 6 GB of rows | | nothing was built: 180 | |

In the cold flood, the bystander's slowest first query to an idle namespace took 3.3 s before, and 0.8 s after, against 0.4 s alone. Its two changes were not measured apart.
The last row had [5-15 ms](tenants.md) on a machine of its own. Whether the machine or the build makes the difference is not known.

## Connections

| Option | Verdict |
|---|---|
| Close strangers ever sooner | A flood connects again as fast as it is closed, and each start costs a network thread 0.2-0.5 ms. Slow honest clients would go first. Not built |
| A limit for each address | Behind a load balancer all have one. Not built |
| `TCP_DEFER_ACCEPT` | One byte defeats it. Not built |
| **Accept, peek at the key, and let keys take turns** | Chosen. A waiting connection takes a file descriptor and no buffer. Under TLS no key can be seen, so only silent floods are kept out |

The lobby alone left tens of milliseconds. By reading, each sweep woke 6,000 connections together, ten times a second, and those that it closed were at once replaced.
It also made the keyed flood's failures worse. The door counted only queries, so the one key that made any was the heaviest, and was refused.

One run each of `freshet bench overload` compared the first 2 s. At twice the capacity, 1.64 of it was answered in time, against 1.44 before. At five times it was 0.58 against 1.34, with a p99 of 10 s against 0.6.
An earlier build had [0.46](retry-storms.md#figures) there, so that may be chance, but **the lobby is not cleared.** The later seconds were alike.

## Writes

Bodies under 32 KiB are parsed where they arrive, which was thought to take 100 µs. In a profile of the flood, over half of the node's time was on the network threads, and parsing led it.
A lower limit on size would send 768-d batches in base64 to another thread too, though they parse quickly. So the limit is on time: a fifth of one thread.

## What was left

[A later page](surges-and-stalls.md#floods) takes this up. The network threads still serve in order of arrival. In the cold flood they had 72% of the node's time, and in the keyed one 67%. Indexers have no rule of fairness among keys.
