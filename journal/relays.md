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

## Reads of the disk
With few writes, five replicas had filled their drives while their cores looked idle. A read now counts as 10 µs of its namespace's work, which is about what it costs in the kernel.

Routers choose a replica by its wait for a thread. To that is now added the time that a batch of reads has lately taken, but only while four or more are in flight.
A cloud's network disk takes 2 ms when it is idle, and without that condition every such node would have counted as busy.

## The question for many machines
One machine has no links between its nodes. With the ingesting namespace of `casewise` at its true size and rates, on machines of its own, does relaying let it answer all its queries, and at what p99?
Twelve nodes are enough for that, with the old and the new build in turn on the same data. If so, does the whole of `casewise` then hold, and on how many cores?
