# Memory for what saves most, and rows measured where they land

## The problem
At `78f40ed8`, `freshet bench matters --scale 0.25` took 2.0 ms of CPU a query and 51-59 reads of the disk. The aim was 1.0 ms, and the roofline 0.75.
`casewise` had never been profiled. At full size, on 20 nodes, it refused 27% of its queries: the drives were the limit, and the largest and busiest namespaces lacked their sieves and codes.

## The roofline of the reads
A mean query over the 17 filters needs 33 rows of 4.2 KB in 1.35 rounds, [if its refinements are in memory](refinements.md), and 100 rows if not. A round costs 30 µs and a read 3.6, so that is 160 µs in Linux.
Verifying 150 KB is about 20 µs, and nothing else has to be done. So the first job was to get to 33 reads, and the second to remove all that surrounded them.

## Memory: four mistakes
Codes take 110 bytes a row, detail 170, filter indexes 85 and a text index 400. A tenth of the data is 407.

| Mistake | What it did | Now |
|---|---|---|
| The cache set three sixteenths aside for reads under way, and the node's budget did so too | Whole parts had 65% of a small cache, or 266 bytes a row | They have 80%, or 328 |
| An index weighed half as much as detail | The busiest namespace held its 11 MB of ids and filters, while its neighbour lacked detail. More memory alone did not end that | Beside detail it weighs a tenth, if it is on disk. The block cache keeps what queries read of it |
| A node's demand was its indexes with their codes | Without text that is 195 bytes a row, so a node with three of the four namespaces shed none, and two lacked detail. With text it is 590, so every node was "full": it refused followers, and a namespace of 150,000 rows was spread | It is codes and detail, 282. Placement and spreading share the one rule |
| Everything was ranked by queries a byte | That assumes that a miss costs the same at any size. A query without its codes reads them all. So the largest namespaces came last | Size stops counting at 16 MiB of codes, and at 64 with detail |

A fifth followed from reading. A merge that did not fit the spare 7% was published with its codes on disk, so that a hot namespace's every query read them until its inputs had gone.
The plan now gets a claim for them while the rows download. It is a claim of its own: added to the namespace's size, it could have cost that its place.
[Residency](residency.md) had chosen never to evict for a merge. That still holds for rows and for the disk, and what is lent here comes back from the disk in a second.

The last two have tests on virtual time, and have not been measured under load.

## The path of a read
- **Copying cost three times as much as verifying.** The profile charged 41 µs to `verify`, and nine tenths of that to one load behind the copy, which waited for its stores to cold memory.
  Rows now stay in the ring's buffer, and are moved by up to three bytes so that a vector is aligned. Padding the blocks would have spared that, but only for new segments.
  A thread has one such buffer. While a query holds it, further rounds go to the old one and are copied, so nothing more has to be counted or bounded.
- **Each row was looked for in the block cache four times,** which never has rows that are on disk. A reader now learns that range once.
- **Only half of the threads could wait for the drive.** Now any may, unless searches lack threads.
- **Reads in place run on the medium lane** while the drive takes under a millisecond. On a slower one they do not, since other searches wait for that lane's threads with no timer.
- **A hybrid query changed threads three times:** for each search, and for its reply, whose text was taken for three times its size. It now does once, and its searches share their rounds.
- **A segment that was being prepared made its namespace seem cold,** which under steady writes was an eighth of the time.
- **An audit kept 4 MB in the drive's queue.** It keeps half of one. That is from reading, and the shared drive was too noisy to show it in p99.

**Registered buffers** would save about 20 µs, and were again not built. They count against the limit on locked memory, as the rings themselves may, and root is exempt. So they would flatter a benchmark, and could cost a real node its rings.

## BM25
It is about a sixth of a mean `casewise` search. A fifth of it was counting hidden rows: each query looked up to 512 of them up in each list, and then all counts were made afresh.
At the reference load that would be eight times a second, over lists of a million postings. Each term now remembers how far it has been counted.

**Setting the threshold from 512 rows first lost.** I had reckoned that the first window of 8,192, in which no word is optional, was two fifths of a search. Side by side, keyword queries on 150,000 rows took 0.92 ms with it, and 0.85 without.
[The patch](prototypes/first-window-of-bm25.patch) is kept.

## Measured
On five cores of a shared Xeon with a load average of 80-120, without link-time optimisation, and on a shared virtual drive. **Times are about twice a quiet machine's, and p99 means nothing there. Trust the counts, and the ratios side by side.**
The new build lacks the last two changes to memory and the test of a slow drive, and still has that first window of BM25.

`casewise --scale 0.005 --nodes 1 --query-rate 400 --node-flags "--memory 16GiB"`, with both builds running at once, for 10 s. One node has a true tenth of the data, where four would each have the least cache.

| A query | `78f40ed8` | Now |
|---|--:|--:|
| Reads; KB | 57.5; 302 | 38.9; 210 |
| CPU of the node, µs | 2,332 | 1,870 |
| Of that, searching and reading | 1,699 | 1,270 |
| Switches of those threads | 7.8 | 4.4 |
| In a profile: the vector search, which memory shortened | 589 | 430 |
| Finding and verifying blocks, without the copies | 225 | 119 |
| Linux, on the searching threads | 243 | 181 |

The changes were built together, so only the profile's rows tell them apart.

**`matters --scale 0.25 --seconds 15` as it stands shows no gain.** These ran one after the other, on new data each, and their reads include the audits'. No answer was wrong, and no class had a recall under 0.998.

| In order | CPU ms | Reads | p99 ms | Cores that audited |
|---|--:|--:|--:|--:|
| Now | 2.12 | 45 | 108 | 0.05 |
| `78f40ed8` | 2.17 | 59 | 31 | 0.08 |
| Now | 2.19 | 61 | 35 | 0.13 |

The likely cause is placement, which I did not record in those runs. Each node has memory for two of the four namespaces, and hashing divides them so in only three runs of eight.
In a further run, one node owned all four as the measuring began, and three lacked their detail. After 70 s of load, in another, shedding had evened them out, and a query made 36 reads where `78f40ed8` made 59.
So a node that lacks room sheds too slowly for a run that warms for six seconds. The p99 of 108 ms is not explained.

## What is left
- **The aim of 1.0 ms is not shown.** Of the 1,870 µs, reading is 320, and 180 of that is Linux. The vector search is 610, the network threads 450, BM25 200 and the log 150. The rest of the path of a read is flat: no step has 1%.
- **Fewer reads need more bits or less leeway.** A third bit would save 7 of 22 for 96 bytes a row, which a tenth of the data does not leave.
- **Only the signs in memory** was not built. It needs the sieve as a part of its own, and tests of all 512 signs, or a mean query on 100 million rows reads 15,000 pieces of codes.
  Until then a row needs 280 bytes to be fast, and 110 to avoid reading every code.
- A search that lacks rows was thought to start again. It does not: it keeps its place, and only finds each missing row a second time, which is under 2% of a query.
