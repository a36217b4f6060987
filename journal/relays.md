# Followers that pass the feed on

## The problem
[At full size](hot-sets.md#what-gave-way-in-order), the ingesting namespace missed 18% of its queries. Its owner sent each follower 43 MB a second, and its link was full at six of them.
The feed then came late, so followers read the same entries from the bucket, and queries waited for that. More replicas made it worse.

## The design
Every follower still pulls from the owner, and hears of every entry, head and segment from it. Only the bytes of an entry of 64 KiB or more take another way.
The first two followers that pull such an entry get it. The third and fourth are told to fetch it from the first, the fifth and sixth from the second, and so on.

| Option | Verdict |
|---|---|
| Cap the replicas by the rate of writes | The namespace then has too few for its queries |
| Followers read large entries from the bucket | They can only once the PUT has ended, so each query would wait 100-200 ms |
| A standing tree, in which followers pull the whole feed from a parent | It needs a second kind of feed, cursors that survive a change of parent, and a rule for when a parent is dead. The owner would no longer know who is behind |
| The owner sends each entry to one follower in turn, which sends it to all the others | One hop fewer, but the last of 30 followers would wait for 29 copies on one link |
| **A tree for each entry, in the order in which followers pull it** | Chosen. There is nothing to repair: a follower that has stopped does not pull, so after its last pull it is in no tree. One that is behind pulls late, and is a leaf |

These are arguments, and only the last was built. Nothing changed in what proves freshness, so the model is the same: it already lets a follower get or miss any entry that was sent.

- **A fetch from a relay holds up no pull.** Otherwise a paused relay would have stopped its children's feed for the length of a time limit.
- **A follower that lacks an entry now takes it from the bucket or the feed, whichever is first.** It used to give the feed 20 ms, and then wait for the bucket even if the entry came a moment later.
- **Nobody falls back on the owner.** All would do so at once when the network is slow, which is the old failure.
- **A pull says whether its follower can relay,** so an older build is neither sent to a relay nor named as one.

In [the simulation](../testing/simulation/tests/scenarios/relays.rs), nine followers take twelve entries of 1.2 MB over links that carry five times that rate.

| | The owner sent, MB | Entries read from the bucket | The slowest query, ms |
|---|--:|--:|--:|
| Without relays, in one seed | 102 | 98 | 395 |
| With them, in eight | 29 | none | 15-18 |
| Two relays are paused, or their links slowed to a fiftieth | | some | 190-400 |

My first story of a killed relay proved nothing: its pull was hung up with it, so it was never named. It now loses power, and each story must have sent some follower to the bucket.

## Reads of the disk
With few writes, five replicas had filled their drives while their cores looked idle. A read now counts as 10 µs of its namespace's work, which is about what it costs in the kernel.

Routers choose a replica by its wait for a thread. To that is now added the time that a batch of reads has lately taken, but only while four or more are in flight.
A cloud's network disk takes 2 ms when it is idle, and without that condition every such node would have counted as busy.

## The question for many machines
One machine has no links between its nodes. With the ingesting namespace of `casewise` at its true size and rates, on machines of its own, does relaying let it answer all its queries, and at what p99?
Twelve nodes are enough for that, with the old and the new build in turn on the same data. If so, does the whole of `casewise` then hold, and on how many cores?

## The ingesting namespace alone
There were 12 machines of 8 cores for nodes, 8 of 6 for the bucket and one for the generator, with [the method and the flags](hot-sets.md#the-answer-no) as before. It took 89 core-hours.
Before each run the bucket was put back to the same 1.36 million rows, and the restarted nodes had a minute of queries alone. Then came 3,060 queries and 4,000 batches a second, for 30 s of warm-up and 30 that count.

    freshet bench casewise --urls URLS --seed 7 --keep DIR --shard 0/384 --threads 6 --start-at TIME --warm-up 30 --seconds 30

The old build is `02939273`, and the new one `a6ac3f1c`. They ran in this order. No answer was wrong. Hosts took 7 to 18 of the nodes' 96 cores.

| Build | Queries missed | Their p50; p99, s | Writes missed | The owner sent, MB a second | Entries read from the bucket, a second | Cores of nodes and indexers |
|---|--:|---|--:|--:|--:|--:|
| New | none | 0.13; 2.1 | none | 172 | 5 | 40 |
| Old | 40% | 6.9; a miss | 46% | 285 | 68 | 33 |
| New | none | 0.18; 5.4 | 40% | 125 | 4 | 37 |
| Old | 50% | 14; a miss | 44% | 248 | 107 | 26 |
| New | none | 0.13; 0.93 | 38% | 137 | 38 | 36 |
| Old | 43% | 7.4; a miss | 2% | 338 | 139 | 26 |

**The owner's link is out of the way, and no query is missed. But the namespace still does not carry its load:** queries are slow, and in two runs of three the backlog was full.
The three changes were measured only together. Every node became a replica, so these runs cannot show what counting reads adds.

### What gives way now
1. **Every replica downloads every segment, at about 80 MB a second,** which is twice the feed. An object lies on one emulator, which sends 300-500 MB a second, and twelve replicas want it at once.
   In the first run, followers' downloads fell to a third for six seconds, and then half of them answered nothing for one to four. That fits the rule that a follower stops appending once a backlog's worth of its tail has been folded. Those stalls were the p99.
2. **The owner's downloads wait among those.** It made 2.3 folds a second in every run, but where writes were refused it downloaded 80 MB a second, against 140-150 where they were not. That the followers are the cause is an inference.
3. **A typical query took 115-145 ms in the cluster:** 10 of searching, 15 on the drive with its 100 reads, and 35-40 for the owner's answer. The other 60 are the hop and the wait for the follower to append, which nothing times.
   An entry has about 500 rows, and the queries that waited for it all start together.
4. **Followers probe the bucket 5-10 times a second,** since the owner's answers take about the 40 ms after which they do. A probe downloads the large entries that it has not been fed. Such whole reads came to 90-180 MB a second, against 4 in a run without probes.

A cloud's store serves one object much faster than an emulator does, so the first two may be smaller there. The things to try are to pass segments on as entries are, and to let a follower adopt folds while it waits for a merge.

### What went wrong in measuring
**The generator was a limit too.** A shard took its threads from the whole load over the number of shards, though shard 0 has all of the ingesting namespace's. My first run had one thread, and reported a median of 7 s and a third missed, while the cluster answered in 24 ms.
By that rule shard 0 had two threads in the earlier run at full size, so some of its 18% may have been the generator's. A shard now counts its own share.
That first run does show the namespace at six tenths of its rates: 24 ms at the median, about 200 for the slowest 1%, and 21 cores.

## The whole load
This had the 32, 21 and six machines of [the earlier run](hot-sets.md#the-answer-no), and took 215 core-hours. Loading 51.2 million rows took 13 minutes.
Each run began from the same bucket, with restarted nodes that kept their disks, and two minutes of queries alone. Shard 0 had six threads, and the others two. No answer was wrong.

| In this order | New | Old | New |
|---|--:|--:|--:|
| **The ingesting namespace:** queries missed | none | 11% | none |
| Their p50; p99, s | 1.6; 4.1 | 3.8; a miss | 0.10; 1.1 |
| Writes missed | none | none | 0.09% |
| Their p50; p99, s | 0.38; 1.6 | 0.75; 1.8 | 0.31; 0.93 |
| Its followers; those that answered over 100 queries a second | 11; 5 | 21; 7 | 9; 5 |
| Its owner sent, MB a second | 178 | 592 | 179 |
| **The others:** queries missed | 0.24% | none | 0.29% |
| Their p50; p99 of vector queries, ms | 36; 1,080 | 23; 330 | 23; 520 |
| **Cores** of nodes and indexers | 68 | 62 | lost |
| With gateways, tunnels and the kernel | 102 | 104 | 105 |
| Taken by the hosts, of 256 | 54 | 32 | 38 |
| Reads of the disk for each answer | 40 | 39 | 43 |

**The ingesting namespace now misses no query, and takes all its writes. The aim of a p99 of 20 ms is still missed, fiftyfold.**

- **The others did worse in both of the new build's runs.** In each, one node's path to the bucket was judged to be failing and its namespaces were taken over cold. That did not happen in the old build's run.
  Nearly all the last run's refusals were of queries that waited for uncached data, and its lost writes name a pause of the node. The hosts are the likely cause, but one run of the old build cannot rule the change out.
- **Half of the followers never got ready.** After three minutes four or five of them had yet to answer a query, while they downloaded 6 GB and the new segments from a few emulators. The other five were full, at about 600 queries a second each.
  So the next limit is the same as above, and it also decides how soon a hot namespace is relieved.
- The last run's count of cores by thread was spoilt, probably by thread ids that were used again after the restarts.
