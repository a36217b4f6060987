# An hour's search for leaks

No test ran for long enough to show a slow leak. [`testing/faults/soak.py`](../testing/faults/soak.py) keeps the amount of live data constant for an hour, on four nodes and two indexers.
Clients overwrite and query vectors and text, and create, branch and delete namespaces. A fault comes about every 17 s. Three processes are paused and cut off but never restarted, since a restart hides a leak.

After six minutes of warm-up, it compares the first and last thirds of its samples. Growth fails if it is over 15%, and also over 16 MiB, 100 objects or a few descriptors. So it cannot see a leak of under about 30 MB an hour.
At the end everything is deleted, and every segment and log entry must leave the bucket by the deadline.

## Every run

Whoever ran the first four had written none of the product. Memory is the oldest node's, in MB, in each third.

| Commit | Minutes | Faults | Requests answered | Memory | Verdict |
|---|--:|--:|--:|---|---|
| `5a98444e` | 60 | 206 | 534,166 | 109, 115, 121 | **Failed,** on descriptors |
| `78d26876` | 60 | 204 | 532,581 | 108, 119, 123 | Passed |
| `8d20faed` | 60 | 198 | 539,656 | 106, 111, 115 | Passed |
| `3a857c92` | 28 | 97 | 250,342 | 96, 102, 109 | **Failed,** on markers and receipts |
| `046e20e0` | 60 | 209 | 463,477 | 113, 122, 128 | **Failed,** on the second node's memory: 102, 115, 127 |
| `c9951314` | 60 | 204 | 268,463 | 106, 113, 121 | **Failed,** on [digests](bugs/digests_pile_up.md) |
| `b46d99c1` | 60 | 209 | 403,766 | 102, 109, 113 | **Failed,** on markers (1,495 to 2,012) and receipts (2,022 to 2,532) |

A developer ran those from `046e20e0` on, on a busy machine. In that of `b46d99c1`, both counts rose for 15 minutes from when a full test run began beside it, and no further.
Deletions came no faster. [The likely cause](#markers-and-receipts) was found later.

An hour of `3a645bc3` passed, on a very busy machine, with its folder on a disk. Its memory was 97, 107 and 113 MB.

**The slow rise of memory seems to be the allocator's.** A build of `c9951314` was soaked for 28 minutes under jemalloc's heap profiler. Two nodes' live bytes stayed between 48 and 64 MB with no trend, and their
resident memory at about 75 MB, where mimalloc's went from 104 to 118. Small nodes' threads now give their pages up sooner. That lowers the level by 5 to 10 MB, but does not end the rise.

**The run of `3a857c92` was neither repeated nor judged again.** Its markers went from 1,393 to 2,030, and its objects of receipts from 2,065 to 2,514, while deletions came only 7% faster.
Both were level in its last ten minutes. In the hour of `78d26876`, five-minute medians wandered between 1,355 and 1,993, and between 2,215 and 2,499. So thirds of seven minutes may be too short,
but only a full hour on that build would show it.

Each hour deleted over 7,000 namespaces. Segments stayed at about 25 MB and the log at 5 MB, and nothing of them was left.

## The rule for descriptors was wrong

The first run failed because one node's median went from 119 to 160. Sorting a live node's descriptors by kind showed that only its connections to the bucket vary: 30 at rest, and up to 250 for 15 s after a fault.
That run's lowest counts were 82, 79 and 81. From the third run on, the pool is judged by its lowest level and the other descriptors by their median, with the former slack divided between them. [Someone else judged that change](changed-tests.md#since-78d26876).

## What does grow

| What | In an hour | Until |
|---|---|---|
| Heads, floors, marks of names, seals and records of usage | 20,000 objects, 6 MB | For good, by design. The soak does not judge these |
| Pulses of killed processes | 20 | They are collected after an hour or two |
| Keys under `live/` of deleted names | 10 | The daily pass collects them |
| `probes/*-challenge`, which an inquiry failed to delete | 1 or 2, of 9 bytes | **For good.** This is now a known limitation |
| The oldest node's memory | 9 to 15 MB between the thirds | See below |

No run was long enough to see the second and third collected.

## Memory follows the number of names

The oldest node's memory rose in every run, so the two suspects were run apart, and much faster.

| Stress | Commit | Minutes | Oldest node, MB | Another node | By the soak's rules |
|---|---|--:|---|---|---|
| A fault every 5 s, and little churn | `8d20faed` | 25 | 94, 97, 104 | 77, 77, 80 | **Failed,** on a pool's lowest level: 15, then 32. It has no 15 s in which to drain |
| No faults, and over 55,000 new names | `8d20faed` | 20 | 119, 140, 149 | 101, 106, 115 | **Failed,** on the oldest node's memory and pool |
| No faults, and 218,000 new names of one row | `8d20faed` | 16 | 166, 174, 189 | 123, 139, 146 | **Failed,** on the other's memory |
| The same, with 188,000 | `f3a8175f` | 18 | 182 at the end | 126 | Stopped once it had shown the cause |

By reading, three bounded things fill as names pass: a router remembers 65,536 names, a record of usage has up to 16,384 lines, and the oldest node's census lists up to 32 spans of 1,000 names at once.
The census also explains that node's pool, which levelled off at about 350.

The guess that this was all was wrong: past 90,000 names, each still cost about 0.2 kB. So the last run numbered its names, and searched a node's memory for them. Names that had left it came back, all at once, as if by a listing.
At 200 deleted namespaces a second, sweeps fall behind: the first name still had a marker after 17 minutes. **Each node's sweep lists every marker into memory,** so memory grows with that backlog. That is not fixed, and is now a known limitation.
At the soak's two deletions a second the markers stay at about 1,700, so its own slow rise is more likely those bounded tables. That was not shown.

A debug build with [faster sweeps](bugs/sweeps_fall_behind.md) ran for 30 minutes with no faults, at about 40 new names a second. Its memory was 158, 167 and 168 MB, and another node's 128, 153 and 145.
**It failed** by the soak's rules, since markers and receipts kept growing. It failed on the log's objects and on a pool too.

## Markers and receipts

A watcher listed the bucket every 20 s, and timed each name's receipts. The machine was very busy. [The fix](bugs/sweeps_fall_behind.md) ran as a debug build, and its soak lacked the last changes to the order and number of visits.

| Run | Minutes | Receipts' life in seconds: median, 90%, 99% | Markers, by thirds | Receipts | By the soak's rules |
|---|--:|---|---|---|---|
| The soak of `1bd9b7dc` | 35 | 343, 756, 1,032 | 1,731, 1,778, 1,628 | 2,170, 2,380, 2,309 | Stopped once it had shown the cause |
| The soak, with the fix | 42 | 332, 391, 499 | 662, 597, 568 | 1,523, 1,466, 1,462 | **Failed,** on a pool's lowest level: 6, 21, 27 |
| `fast_churn.py`, with the fix | 30 | 334, 378, 410 | 14,249, 13,736, 13,965 | 12,896, 12,351, 13,151 | **Failed,** on the second node's threads (40, 59, 59) and memory (95, 141, 144 MB) |

Neither was repeated, and neither left rows behind.

The pool's 6 was one sample, taken while the bucket was dropping replies, which closes connections. So that rule can fail by chance.

The second node's threads and memory rose together, in one step. The new threads were the kernel's workers for io_uring, about one for each reader of the cache disk, which was on tmpfs.
So it had probably just begun to serve a namespace that does not fit its memory. That was not shown.
