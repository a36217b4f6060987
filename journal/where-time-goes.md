# Where the time goes

## Questions for other machines
The development machine is shared, and one machine holds neither the rows nor the rate of the reference load.

1. At full size on a quiet machine, where does the time of the headline's typical query go, and that of its slowest 1%?
2. How many cores does `casewise` take at 20,000 queries and 4,000 batches a second on 51 million rows of 768 dimensions, and what gives way first?

## Method
Nodes ran with `--audit reads`, which gives each query's stages in microseconds. [`time_spent.py`](../benchmarks/time_spent.py) sums those up, and samples what each machine and thread did.
All machines were virtual, with AMD EPYC cores, and their hosts took cores away: that is *stolen* below. Each figure is one run. No answer was wrong in any.

The headline had one machine of 32 cores. `casewise` had 20 of 8 cores, each with a node, an indexer and a gateway to the bucket, which was 23 emulators at 100-200 ms on machines of their own.
Six more ran 24 generators. The network was tunnelled in software, with a round trip of 2 ms and over. A drive gave 40,000 to 85,000 reads a second, at 2 ms each when it was full.

    freshet emulator --spread-over HOST:9000,...
    freshet node --memory 20GiB --cache-memory 1GiB --cache-disk 20GiB --audit reads ...
    freshet bench casewise --urls URLS --seed 7 --keep DIR --shard I/24 --start-at TIME --warm-up 40 --seconds 30

The memory cache is a tenth of the data, as in the scenario's local form.

## Before: `09e5dc34`

| | The headline | `casewise`: loading | `casewise`: at the full rate |
|---|---|---|---|
| **It took** | p50 2.1 ms, on 11.3 cores | 758 s for 51.2 million rows | **It failed.** 27% of the queries were refused, and 95% of the ingesting namespace's. That took 3,400 of its 10,000 rows a second |
| **The limit** | 0.3 ms, on 5.1 cores | 90 s | About 4 ms, on 32 cores and 660,000 reads a second |
| **Counted as** | One search of 0.19 ms, and four messages with their wake-ups. The least CPU of each part sums to 255 µs a query | A row must come in, be stored twice and be cached: 18 KB, at the 10.7 GB a second that these machines carried. Its 110 µs of CPU would take 39 s | A query's namespace has 520,000 rows on average, whose signs and codes take 1.6 ms, and 33 rows are read. One hop and a roll call take 2 ms |
| **Half; 90%; the last** | | The generators ended after 469; 565; 758 s. The long tail is a quarter of the time | |
| **The typical query, ms** | 1.45 in the cluster: 0.19 searching, 0.25 queued, 0.46 more for the roll call, 0.56 on the hop and in the handler. The client saw 0.7 more | | 25: 3.4 searching, 0.6 queued, 4.2 on the drive, 4.5 for the roll call, 12.4 on the hop |
| **The slowest 1%, ms** | 9.5: 0.8 searching, 0.9 queued, 3.3 for the roll call, 4.5 on the hop | | 5,000, of those answered: 17 searching, 520 queued, 1,800 on the drive, 3,000 on the bucket |
| **Cores: computing** | 10.0 of 32, with the generator's 1.6. Searches 3.5, network threads 4.1 | 35 of 160, for the first 520 s. Indexers 20, writes 6 | 34 of 160. Searches 18, network threads 10 |
| **Sending, and other kernel** | 3.4 | 43, mostly the tunnels | 39, of which 9 read the drives |
| **Idle, on disk** | 0 | 1 | 15, with 890,000 reads a second, and 1,400 in flight |
| **Stolen; idle** | 1.5; 17.2 | 15; 65, waiting for the bucket | 19; 52. Seven nodes were full, and eight over 40% idle |
| **Why the last were last** | **A stalled thread.** 81% of the slowest fell in 5% of the time, and in all namespaces alike. Their searches were short: they waited for a network thread whose core was stolen. With 3.2 cores stolen, another run had a p99 of 64 ms | **One slow emulator, and then more work.** Its queue timed out jobs all over the cluster. The last generator had the largest namespace, whose flushes ran one at a time, at 15-20 s each, behind other namespaces' merges: 3,500 rows a second | **More work, that nobody shared.** Three of the largest namespaces had 77% of the slowest. No node had any follower, and each had declined about 3,000 offers |

### What that says
- **The headline mostly waits.** Searching is an eighth of a typical query and a twelfth of a slow one. The rest is turns on network threads, so the path must get shorter, and depend on fewer threads.
- **Beyond memory, a busy namespace was left to one node.** A node declined any follower while its caches were nine tenths full, and with more data than memory they always are. At 8,000 queries a second the cluster was half idle, and still refused the busiest namespace.
- **Being slow kept it slow.** Caches rank namespaces by answered queries for each byte. The busiest answered 160 of its 3,000 a second, so it ranked last on its node, and its signs stayed on disk and some rows in the bucket. Its searches took 14 ms of CPU, where a cached namespace of half its size took 2.9.
- **A loaded row cost the bucket 81 KB of traffic,** for its own 4.3: 31 written, of which 21 were segments, and 50 read.

### What went wrong in measuring
- The first bucket had 28 machines of 2 cores. One of them was three times as slow as the rest, and since every job touches every emulator, the load crawled at 20,000 rows a second. Larger machines had the slack to hide most of that.
- Twelve generators were paused for 100 s of the load, to let the slow emulator's queue drain before its drive filled. The others' rate more than doubled meanwhile.
- Cloud stores spread a hot object over many machines, and this bucket does not. So the time to load says little about them.

## A change that made it worse
The obvious cure was to let a follower that the load calls for displace other namespaces, if it does half of the node's mean work for each byte, and to rank its namespace by that work.
[The patch](prototypes/followers-in-full-caches.patch) passed its unit test. On a new cluster of the same size, **four queries in five were refused.**

A node whose cores are stolen is always *busy*, so dozens of namespaces asked for more replicas. The rule that declined them had been the only brake. Each node took on 6 to 24, and the demand on its disk rose to twice its size.
Rows then came from the bucket, almost nothing was answered, and with a mean work near zero every further offer passed. Displacing rows from the disk costs far more than any follower gains. The change was taken back.

That load had also collapsed, behind emulators that lost half of their cores. Hundreds of jobs timed out and began again, so the bucket served 2.7 bytes of segments for each that it stored.
Four of the 24 generators gave up after five minutes, two of them on a namespace that was "still opening". That was not traced, but [one cause](throttling.md#a-namespace-that-was-still-opening-after-five-minutes) has been found since. So the caches began this run in a worse state than the first.

## After: `81e69cf7`
This build has [the marks](marks.md), most of [the shorter path](short-path.md) and [the cheaper reads](rows-where-they-land.md), and not that patch.
The first cluster had 1.6 times the data on its disks, where the manual asks for 2.25. This one had 32 machines of 6 cores, with 2 GiB of memory cache each and 2.7 times the data.
It reused the bucket of the run above. Only 15 generators still had their records, so **five eighths of the namespaces were asked, at 16,800 queries a second.** The ingesting one had its full load.

| | `casewise` |
|---|---|
| **It took** | **The ingesting namespace failed again:** 96% of its queries were missed, and its writes took 5 s at the median, for 8,300 rows a second. The other 13,700 queries a second were all answered, with a p50 of 55 ms and a p99 of 300. Nodes and indexers took 55 cores, or 4.0 ms for each answer, with 41 reads |
| **The limit** | 4 ms, and 1.6 ms of CPU with 33 reads, as above |
| **The typical query, ms** | 30 in the cluster: 4.5 searching, 1.1 queued, 0.2 on the drive, 14 for the proof, 10 on the hop. The rest of the 55 was outside the nodes, and the generators themselves ran up to 76 ms late |
| **The slowest 1%, ms** | 8,800: 26 searching, 510 queued, 370 on the drive, 260 on the bucket, and 7,600 before any of that |
| **Cores, of 192** | 43 computing; 41 in the kernel and the tunnels; 8 idle on disk, with 570,000 reads a second; 31 stolen; 69 idle |
| **Why the last were last** | **The same namespace, which had 86% of the slowest.** There were now 362 followers, since any namespace with ten requests a second gets one in case its owner fails. They took the median disk from 0.39 full to 0.85, and a replica of the busiest needs 0.3. Nodes had declined 9,500 offers. Which were whose is not recorded |

The two `casewise` runs differ in machines, settings and load, so they do not show what the build gained. [Alternate runs on one machine](timings.md) do.

## What stands in the way
1. **Followers that are kept for failures take the room of those that the load needs.** The next thing to try is that the second kind displaces the first, and never an owned namespace. Demand should then follow offered work, and not a busy node.
2. **One owner does all of a hot namespace's writes,** and every follower applies each of them. At 768 dimensions with text, 10,000 rows a second filled the backlog on these machines. Flushes of one namespace need to run side by side.
3. **Proofs and hops are four fifths of a typical query** on this network, and on one machine two thirds. A follower's proof is two calls in a row: the busiest namespaces waited 16-49 ms for theirs, and most quiet ones 6-14.
4. **A loaded row crosses the network about 19 times.** Imports that skip the log, and fewer merges, would cut that to four.
5. **A slow part of the store makes jobs fail and start again,** which asks more of it. A job should keep what it has read.
