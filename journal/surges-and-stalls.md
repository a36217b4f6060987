# Surges, stalls, and turns on the network threads

Every figure is from one run on a virtual machine with a load of 100-300, of builds without link-time optimisation across crates. Its speed varied twofold within a run, so only large differences count.
Changes were measured apart only where this page says so.

## An overload's first seconds

At five times capacity, writes had a p99 of 3-11 s. [The lobby](floods.md) was the suspect, and was left as it is. The kernel's lists of sockets showed the course of it: by the time that the door knew of the
overload, after 333 ms, each node had 500 unread connections, and a second later up to 4,300. Each request that waits makes its client open another, so the backlog fed itself.

1. **A surge is known by the rate of clients' queries,** and not by any queue. The burst after a stall only makes up for the lull before it, so it leaves the last second's count as it was. By arithmetic, a tenfold rise shows in 85 ms, and a fourfold one in 260.
2. **The table of open files is enlarged at start.** Linux doubles it as it fills, and in a process with threads each doubling waits for a grace period of RCU. A small program measured 22, 36, 97, 57 and 41 ms, from 256 files to 4,096. No connection is accepted meanwhile.
3. **A new connection that brings a write** passes those that bring queries.

`freshet bench overload --capacity 4600`. Each cell has the share of that capacity answered within 150 ms, the share of 429s within 50 ms, and the writes' p99 in ms.

| Build | Five times, first 2 s | Five times, next 8 s | Twice, first 2 s | Twice, next 8 s |
|---|---|---|---|---|
| Before, three runs | 0.09-0.23; 0.43-0.73; 3,015-11,534 | 0.20-0.68; 0.22-0.90; 377-11,403 | 0.29; 0.58; 1,982 (one run) | 0.69; 0.88; 451 |
| 1 and 2 | 0.75; 0.79; 1,409 | 1.35; 0.98; 315 | 0.93; 0.94; 311 | 1.50; 0.98; 266 |
| All three, and later shedding (below) | 0.63; 0.84; 1,032 | 0.97; 0.93; 311 | 1.99; 1.00; 262 | 1.39; 0.55; 422 |

The machine was faster in the last two rows: a query took 0.96 ms of CPU while warming, against 1.1-1.5. At 1.3 times they answered 1.01-1.31 of capacity in time, with writes under 852 ms, but only 0.22-0.78 of their 429s were prompt.
The slow ones are shed from a line that was let grow. No node was evicted, and 5 s after each overload the p99 was under 12 ms.

**The roofline.** The profile of an onset is flat: a fifth is `sendmsg`, a fifth is accepting, and a tenth is the first touch of memory. We estimate a refusal at 0.1 ms there, and a new connection at 0.3 ms more.
Each core gets 5,750 requests a second, so refusing them takes over half of it, and a backlog of 150 ms costs 260 ms in connections. Answering 90% of capacity in the first second would take a refusal that bypasses the HTTP library.

## Stalls that never ended

The headline had refused 2-8% of its queries on a host that stole CPU. To stage that, two nodes of four cores got 5,500 queries a second, which took a third of them. All processes were stopped for 40 ms every 0.2-0.6 s,
and once eight times for 150 ms within two seconds.

| Build | Refused a second: in the 5 s with the long stalls | 5-10 s later | 10-15 s later |
|---|--:|--:|--:|
| An older one, which had refused nothing on a calmer host | 2,122 | 759 | 746 |
| Before | 2,334 | 679 | 527 |
| After | 35 | 0 | 0 |

So it was no regression. A queue stayed overloaded until it had refused nothing for a second, and meanwhile refused whenever it held 20 ms of work. Each brief stall renewed that, and routers' throttles multiplied its refusals.
Now a lane that has refused nothing for 100 ms allows a burst of 200 ms again. And the door's lengths are for each core, up to eight: 64 unread requests are only 10 ms of a large node's traffic.
The price may be some of the slow 429s at 1.3 times capacity, where refusals come and go.

## Floods

Replies say where their time went, which gave each flood's cause at once. The bystander alone had a p99 of 4.3 ms.

| The flood | p99 before, ms | Its slowest queries were | Keys take turns | And pass a flood; free sponsors | Last build |
|---|--:|---|--:|--:|--:|
| Huge replies | 106-166 | waiting for a sponsor | | **6.5** | |
| Small writes | 19-22 | the same | | 10 | |
| Connections with a key | 24-48 | unread | 14 | 17 | |
| Cold queries | 113-207, and 0-48 refused | unread, and later waiting to search | 189, and 108 | 116, and 198 | 72, and none |

- **The sponsor was the indexer.** Its network threads also ran the jobs' steps, at a low priority. Jobs now run on its other threads, and these keep their priority.
- **Keys take turns in each line** of the network threads, once it has over eight tasks. With one key the order is as it was. But arrivals get only one turn in 17, so up to four tasks of a key that has no part in a flood count as begun, and its searches do not wait for tasks.
- **A key whose cold queries hold a quarter of their memory** has further ones run on the query lane. Without that, the last build gave 110 ms, and 24 refusals.
- **Keys take turns for an indexer's memory.** A job names its key, in a field that older indexers were seen to skip. Only a unit test measures this.

Only huge replies meet the aim of twice the p99. In the cold flood the slowest queries still wait 49 ms for a thread, and why is not known. Calls that peers forward share one turn, whatever their keys.

## A failure at 70%

Queries that a takeover has held kept a network thread busy, which left the lanes of a lower priority little of its core. They now run on the query lane.
In `freshet bench zones --only kill --query-rate 3600`, other namespaces' p99 went from 4-11 ms to 17 and 25 in the two seconds after the kill, and with this change from 4-7 to 9 and 11.
The second run had 13% cheaper queries, so part of that is the machine. Nothing was refused, and writes were back in 1.7 s.

At the same rate, with no 429 in any run:

| Fault | Writes were back in | p99, ms |
|---|--:|---|
| A pause | 2.5 s | Others' went from 6 to 217 and 58, for two seconds |
| A silent zone, at 70% of that rate | 2.3 s | 71 or less from the fourth second on |
| A rolling restart | | Over 50 in 6 seconds of 72. One had 69. The first five had about 200, which began before any stop, and suggests a woken node that had no sponsors yet |

That rate is three quarters of the scenario's. At its own, the loaded machine had no room for a lost node, and refused queries after the kill and in the rolling restart, of whose 90 seconds 41 were over 50 ms.
So [the earlier figures](standby-copies.md#a-failure-at-70) stand for that rate, and for standby copies, a spike and the bytes between zones.

On twelve machines, a build without these changes missed the aim for a zone: the p99 was over 150 ms for 13 s, and writes were back in 7 s. Its nodes were evicted one by one, and the busiest namespace took 4.6 s to open among 330 others. Nothing was built for that.

## What failed, or was not built

- **Sparing a long queue that is draining,** and **shedding only what would wait over 500 ms.** The tests of how long a query may wait rule both out. The stalls were measured with each alone, and not with neither: with the first, nothing at all was refused.
- **Shorter periods for judging growth.** A stalled client's backlog can take 100 ms to arrive, and would pass for an overload.
- **Refusing in the lobby.** That must close the connection, and the client's next costs as much again.
- **A plain fix for [harmless resends that are given up](bugs/innocent_resend_refused.md)** or [an old note](bugs/witness_misses_acquittal.md). In what is left of both, the survivors see just what a deadly request would show them. Only a child process for suspects could tell the two apart.
