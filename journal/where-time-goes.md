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
