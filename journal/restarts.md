# Restarts: the reads that end misses go first

## The problem
After all nodes of the headline restarted on their disks, the cluster fell seconds behind. In one run of `freshet bench scorecard` at `998813d`, no second of the
first twelve had a p99 at all, and 112,000 of 240,000 queries were refused or never sent. The first version took 5 s to recover. Nobody had seen either, because
every benchmark began with 5 s of load that it did not report.

Memory starts empty, and a query reads a few dozen records from disk without keeping them. That held the drive at 65,000-105,000 reads a second, while as few as 400-2,500 queries
a second were answered. The fill that would have ended this read 1 MiB at a time, in the same queue, behind up to 64 MiB of those reads. Reads then passed their limit of 1 s and went to the
bucket, where the same happened to the downloads. The drive could have read the whole cache in 2 s.

A full link to the bucket had a like fault. Downloads kept 96 MiB in flight, each piece counted as hung after 1-2 s and was sent again, and one failed piece discarded its whole part.
Over a link of 20 MB/s a namespace of 230 MB was still cold after 60 s, though the link had carried 1,040 MB.

## What was tried first
Single changes, at half the headline's rates, counting the queries missed in 25 s. Without any, 35,000-54,000 were.

| Change | Missed |
|---|--:|
| Fills read further ahead | 44,427 |
| No huge pages | 28,118 |
| No purge after the change of owner | 60,306 |
| No disk at all | 35,650 |
| A disk large enough for everything | 15,105 |
| **Queries' reads are bounded while their part is being filled** | 0 |
| **Files are read into memory at start** | 0 |

An experiment that combined these worked, but it brought the cache from four budgets to eight, and had ownership ask the cache whether it was catching up.

## The design
**One queue for each device** ([`queue.rs`](../crates/bucket/src/queue.rs)) replaces the four budgets. It has six priorities, and counts both requests and bytes.

| Question | Chosen | Rather than |
|---|---|---|
| When a fill is urgent | From the moment a query misses its part | By who started it. A follower's warming is harmless to delay until its owner dies, and then it is not |
| What a query does while its part arrives | It reads for itself at the lowest priority, and looks again whenever a fill ends | Always waiting. A lone query would wait a second for what it could read in 2 ms |
| Starvation | Each priority has its own limit, and may always have one read in flight | Strict priority, under which one download of 10 GB stops every cold query |
| The order of fills | Indexes, then queries for each byte | Four large fills at a time, chosen four times a second |
| A download for memory and disk | Memory first. A second fill writes it out | Both at once, which ran at the speed of the drive's paced writes |
| What to read at start | The heat of each namespace is saved every 10 s and at a stop, and counts as this process's own | Everything if it fits, and otherwise only indexes. That needs no file, but a node with more data than memory learns nothing from it |

Saved heat needed no code in the keeper: a namespace that has had queries gets a place by the usual ranking. The one new rule is that reading the node's own disk pays no rent.

The queue and the window have since moved into the bucket, and [cover all of its calls](full-links.md). This is how they began.

**Downloads have a congestion window** ([`window.rs`](../crates/bucket/src/window.rs)), which starts at 16 MiB, and doubles or halves by how long pieces take. A piece that fails is
asked for again, and the part keeps what it has. A piece still counts as hung by its age, now 3 s, and not by whether bytes are arriving. That would need the store to report progress, and with the
window no piece comes near the limit on a link of 10 MB/s.

With real processes behind a link of 20 MB/s, the namespace of 230 MB is now warm in about 15 s. The link carries 290 MB, the queries' own reads included, and nothing is sent twice. The outage on 32 machines was not run again.

Two guesses were wrong, and tests on virtual time showed both. The window first grew only while a fill was waiting in the queue. But a fill asks for one turn at a time, so it is
seldom seen waiting, and 300 MB took 1.2 s where they had taken under one. It now grows while at least half of it is in use. And hedges looked harmless, since they have a budget. But the 32 that
can be saved up are 64 MiB, all spent just when the link is full: 210 MB cost 281. Downloads now save up 8.

**Queries take no lock that the keeper holds.** They read an [immutable view](../crates/cache/src/view.rs) of where each part is. Verifying a fill's pieces, building its block map and freeing an old
one all used to happen on network threads at times, and are now done on the lanes.

## Measured
`freshet bench scorecard` on a quiet 32-core virtual machine, one run of each unless two are given. The four nodes share one drive.

| Seconds until p99 stays under 50 ms; queries refused; failed | On their disks | On emptied disks |
|---|---|---|
| `db8f05e` | 5; 0; 0 | 9; 13,938; 4,326 |
| `998813d` | over 12; 9,515; 102,743 | over 18; 0; 14,267 |
| The queues, at `7761f2c` | 8; 6,334; 0 | 7; 9,498; 0 |
| The same again, with huge pages | 4; 0; 0 | |

So the collapse is gone and the target for emptied disks is met, but **that of 2 s on their disks was missed**. At three tenths of the rows and rates, on 8 cores, six restarts took 1 or 2 s and
refused nothing. The first second is always slow, at 0.4-0.5 s, because each namespace is claimed by its first request.

I had counted on the time that a node takes to join for reading its disk. The logs showed only 0.7 s between opening the disk and joining, while the full data is over 3 GB. So a node now
waits for its preloading, for up to 4 s, before it joins. That moves time from "recovering" to "not yet ready", so the scorecard reports both. The fills then
have the whole drive, and no backlog of queries is left to work off. Two runs on 32 cores, whose host was somewhat busy:

| Until ready | p99 of each second from then, ms | Steady after | Refused or failed |
|--:|---|--:|--:|
| 4.7 s | 389, 11, 8, 8, 7, 8, 8, 8, 9, 10, 9, 9 | 1 s | 0 |
| 4.3 s | 705, 15, 28, 21, 36, 38, 67, 14, 10, 12, 11, 11 | **7 s** | 0 |

The second misses the target by one second of 67 ms. It had only 5 s of load before its restart, so its namespaces had learned little of their search effort, and followers were being added. We did not separate those causes.

## The relapse
In two runs of three, p99 came back to 53-71 ms some seconds after a restart, and emptied disks took 9 s or over 18 to settle. I read every process's CPU and the nodes' metrics once a second, during
`freshet bench scorecard --parts restart,emptied` on 32 cores, at `c086ced`.

**I had guessed that it was downloads.** At three tenths of the size, the one slow second was the one in which a merge's output came in at 380 MB/s. At full size it is the other way round. These are seconds of one run:

| Seconds after the restart | Indexers' cores | Downloads, MB/s | Seconds of searching, each second | p99 ms |
|---|--:|--:|--:|--:|
| 2-4 | 7-12 | 0-30 | 11-13 | 18-22 |
| 6-8 | 12-13 | 20-160 | 13-15 | 39-88 |
| 10-12 | 2-3 | 180-620 | 10-12 | 8-15 |

A restart abandons the merges that were running, and all of them begin again together. The indexers share the benchmark's machine, so with the nodes' 15 cores and the generator it is full, and searches wait for a core.
Limiting unawaited downloads to a quarter confirmed that they are not the cause: those two runs settled after 11 and 2 s, and the two without it after 8 and 9.

With emptied disks, the caches were warm after 3-4 s in all four runs. The nodes then had seconds of queries to work off, just as the merges began. They settled after 9, 11, 12 and 17 s.

Large merges now run only on cores that nothing else wants. There has been one run of each since, at `1055f5a`. Both followed the headline's 25 s of load and not 5 s, so they had fewer merges to begin again, and are not proof.

| | p99 of each second, ms |
|---|---|
| On their disks | 573, 5, 7, 5, 5, 5, 5, 5, 6, 6, 5, 5 |
| On emptied disks | 3,047, 2,261, 1,442, 672, 6, and then 4-5 |
