# A full link to the bucket

## The problem
Everything had been measured against a bucket with no limit on its total bandwidth, since the emulator capped only each connection. Through a throttling proxy,
and on 32 machines whose store could send 220 MB/s, three things went wrong.

- Four full backlogs never opened over 1 Gbit/s. Hundreds of entries were read at once, all passed their time limits together, and nothing was kept.
- A namespace of 230 MB was still cold after a minute at 20 MB/s. A [window for downloads](restarts.md) had mended that, but only for queries that read little.
- A store that was too slow stayed so after its load had gone, and members were evicted because they could not read the roster.

They have one cause. A request was judged by its age, so on a full link every request looked hung, and was sent again outside any budget.
There were nine semaphores and nine budgets of hedges in the bucket, and a queue in the cache in front of them. None of them knew how much the link was carrying in all.

## The design
| Question | Chosen | Rather than |
|---|---|---|
| Where calls wait | One [queue](../crates/bucket/src/queue.rs), in the bucket. The cache enters it by itself, so a waiting query can still change to a faster tier | A queue in the cache and semaphores behind it. Replays and indexers did not pass the first |
| What the window counts | Every read's bytes until they arrive, and at least 32 KiB for each | Downloads alone. When queries filled the link, that window shrank, and so slowed the very work that would have ended their misses |
| How it moves | By the target time over the time taken, for each byte, and at most threefold in a round trip | Doubling and halving. From 1 GiB down to a link of 20 MB/s, that is seven windows, or nearly two minutes |
| The roster, heads and the log | They count no bytes, so they never wait for the window | First place in the queue, which still waits for something to end |
| Starvation | Each priority is assured a share of the window | Strict priority, under which a download of 10 GB leaves other tenants six cold queries a second |
| The size of a log entry, which is unknown until it comes | The mean of those before it, and nothing once a slot has been found empty | A fixed guess. Entries range from 200 bytes to megabytes |
| When a read hangs | When no bytes have arrived for a second or so | Its age, plus its size at 16 MiB/s |
| Hedges and retries | One budget, in requests and in bytes. A retry that succeeds is paid back twice. Those for the roster, heads and the log are free | No refund, under which a store that fails one request in five would use up the budget, and recovery would crawl |
| Uploads | Not in the window, since they go the other way. The parts of one upload are as many as take 1.5 s | One window for both, in which a merge's upload would hold up every fold's reads |

These are arguments, and apart from the old code only the chosen column was built. A first query reads over 100 MB and cannot wait for a window to grow, so such reads are assured
four windows. The first query to a million rows of 768 dimensions took 819 ms at the median, both before and after (`freshet bench cold-large`, eight queries each).

It is not less code. The cache lost its queue, its window and their glue, but the bucket gained those, and progress, the budget, health and credentials.

## Measured
`freshet bench slow-link`, on virtual machines of 8 cores, with the bucket at 100-200 ms. The old code ran once, and the new three times, or five for warming.

| | Before | Now | Target |
|---|---|---|---|
| Four backlogs of 250 MB over 1 Gbit/s, ideally 8.0 s | not open after a minute | 8.9-9.2 s | 16 s |
| 252 MB at 20 MB/s, ideally 12.6 s | not run | warm after 16-17 s | 18.9 s |
| The bytes carried for that | not run | **1.18-1.34 times** | 1.2 |
| A store with half of the 800 MB/s needed, for 30 s | recovers at once | recovers at once, and the roster does not change | within 30 s |

Four nodes with small caches did not bring on the old outage. Twelve do in the simulation, where a read of the roster took 1.2 s with the old code. The run on 32 machines was not repeated.

## What was wrong at first
**"Each priority may always have one read in flight" gave half of a slow link away.** The first run of `warming` took 26 s and carried 2.4 times the bytes. I had taken a cold query to read
1 MB, as in an earlier test. With thin filters over 768 dimensions it reads 4 MB on average, and one of those at a time is half of the link.

| | Warm after | Bytes carried |
|---|--:|--:|
| One deferrable read is always in flight | 26 s | 2.42 |
| While the link is full, they get one byte in 32. Queries that are waiting also look again when a fill starts | 17 s | 1.29 |
| And no read is hedged while its bytes are arriving over a busy link | 16-17 s | 1.18-1.34 |

What is left is the first queries, which pay the namespace's rent before its download starts. The price is that queries wait for the download: 3 to 21 of 150 waited too long, and got a 503.

**Refunds made an outage end more slowly.** At first the log's free retries were paid back too. That bought a burst of hedges as the bucket returned, whose latencies count from the attempts
that they back up. The threshold for hanging then doubled, and some calls failed after the outage was over. An existing test caught it.

| An outage of 30 s, at 100 calls a second | Requests for each call | The last waiting call ends |
|---|--:|--:|
| Log PUTs that hang, or fail | 4.8, 9.9 | 1.1, 1.2 s after it |
| Reads of ranges, which used to do the same | 1.6, 1.6 | 2.1, 1.1 s |

**My first simulated store could not fail.** With three nodes the old code passed it too. It has twelve now.

## Not solved
Under a steady overload of cold queries, the link stays full of reads whose clients are about to give up. In 30 s of twice the link's load, 8-31% of queries got a 503, and the rest took seconds. That needs prompt refusals, and not a better queue.

## Health and credentials
A path's [health](../crates/bucket/src/health.rs) is two facts: the median time of the last 16 small calls, and whether all reads or all writes have failed for 3 s. A node that has been relieved of its
namespaces makes no more writes, so it would never be seen to recover. While there is trouble it therefore tries one PUT a second, with a condition that cannot hold.

The client library renews credentials inside a request, five minutes early, and fails that request if it cannot. It does not say when they expire. So a task now asks it once a second, and requests use the last answer.
