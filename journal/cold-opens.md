# Cold opens

## The problem
Most namespaces are idle, so a user's first query is usually a cold one. At 100-200 ms a round trip, its cost is the number
of *serial* round trips, and a round of many parallel reads costs the slowest of them: about 200 ms, not 150.

| Round | Released | After a crash |
|---|---|---|
| 1 | the head | the head |
| 2 | the claim, beside the segments' fronts | the same, beside the first slots of the log |
| 3 | codes and filter data | the seal; *beside it, the codes* |
| 4 | full vectors and rows | full vectors and rows |

The head holds the fronts' byte ranges, so nothing is read to learn what to read. A small namespace is read whole in
round 2, and then the query needs no more. Reading beside the claim is safe: if the claim succeeds, the head had not changed.

All figures are from otherwise idle 8-core virtual machines, one run each unless several are given.

## A million rows: the rounds were right, and the segments were not
`freshet bench cold-large` gave a p50 of 950 and 901 ms against a target of 800. I guessed at a fifth round, or at background warming
getting in the way. Neither: `--node-flags "--log info,freshet_namespace=debug"` prints each round, and there were always four.

| | Segments | Round 2 | Hiding rows | Round 3 | Round 4 | p50 / slowest of 32 |
|---|---|---|---|---|---|---|
| Before | 9-11 | 89-102 MB, 242-258 ms | 37-81 ms | 195-220 ms | 201-226 ms | 950 / 1,229; 901 / 975 |
| **Merged before release** (440e0cd) | 1-2 | 31-35 MB, 214-233 ms | 1-5 ms | 202-223 ms | 199-210 ms | 819 / 909; 844 / 967 |
| The same, reading 1 MiB parts, not 2 | | | | | | 811 / 926 |

The benchmark releases after 2 s, sooner than the last merge starts, so namespaces stayed as loading had left them. Now an idle
namespace is released only once no merge is worth doing, and the benchmark waits for that. With the default of 15 minutes the
merge would nearly always have happened, so this mostly corrects the measurement.

Smaller parts should save 10 ms in each of two rounds. That is inside the noise and doubles the requests, so it was not kept.

**The p50 is still missed, by 20-45 ms.** One single read and three wide rounds are 150 + 3 x 200 ms before any byte moves. Only a
round fewer would do better, which means fetching all codes with the front (40 MB more at 128 dimensions, and 104 at 768) on every open. Not tried.

## After a crash: fetching during the seal
The seal cannot be sent before the claim has succeeded, and no answer may come before the seal. But the segments are known
after round 2, and they decide nearly all that the query will read. So the first waiting query is *rehearsed* on the segments alone
and its answer is thrown away (f5fe518). The real search then finds its blocks in memory or on their way. No rule of ownership changes.

    freshet bench cold-mix --namespaces 16 --rows 4000000 --largest 250000 --query-rate 2 --keep DIR --binary OLD_OR_NEW

| Alternating runs on the same data | p50 ms |
|---|---|
| Without | 950, 950, 909, 934 |
| **With** | 786, 778, 778, 811 |

Only one query is rehearsed for each open: in a failover thousands wait, and searching twice for each would slow the recovery.
It does nothing for namespaces that are read whole, so the p50 of `cold-mix` stayed at 492-496 ms. My first comparison used
namespaces of 150,000 rows, freshly loaded, and showed nothing (844 and 745 ms without, 770 and 762 with).

## Three rounds: the codes come with the claim
The table at the top is how it began. At 768 dimensions a search in round 3 asked for most of a segment's codes anyway, up to all 104 MB of a
million rows. So opening for a query now reads them in round 2, in ranges of 2 MiB that are verified as they arrive, and round 3 reads the
shortlist's [rows](row-reads.md). Three more things changed in [`opening.rs`](../crates/search/src/segment/opening.rs).

- All segments are read to the same depth. Before, the newest 48 MiB were read whole even when an older segment forced another round.
- A write that reads no rows fetches only directories and ids, about 12 bytes a row with numeric ids.
- A query that finds centroids missing asks for up to 32 MiB of codes with them, so one that follows such a write still takes two rounds.

    freshet bench cold-large --dimensions 768 --namespaces 6 --rows 780000 --largest 130000 --query-rate 2
    freshet bench cold-large --dimensions 768 --namespaces 1 --rows 1000000 --largest 1000000 --node-flags "--cache-memory 4GiB"

| Rows | | p50 ms, each run | Slowest |
|---|---|---|--:|
| 130,000 (48 queries a run) | db8f05e | 786, 778 | 901 |
| | **Codes with the claim** | 606, 631, 655 | 852 |
| 1,000,000 (8 queries a run) | Codes in a round of their own (`--cache-memory 1GiB`) | 909, 868, 885 | 1,065 |
| | **Codes with the claim** | 795, 827, 819 | 1,049 |

The runs at a million rows alternated; the others did not, since the disk held only one data set.

**The aims of 600 and 800 ms are missed, by up to 55 and 27 ms.** One single read and two wide rounds are about 570 ms. At a million rows, round 2
moves 168 MB and takes 400-440 ms on a machine that also runs the bucket. A filter whose column did not fit in the front still costs a fourth round.
Hedging was left as it is: at 100-200 ms spread evenly, the slowest of 30 reads is late by too little for a second request to overtake it.

What is fetched was measured only at 32,500 rows with text, in one run of `freshet bench first-query --scale 0.25 --rounds 2 --only medium
--memory-share 0.3`. A first query took 557 ms at p50 and fetched 7.3% of the namespace in 41 requests. A first write took 475 ms and fetched 6.0%,
counting the index that the cache then loads in the background.

## Not measured
Long string ids. They make the ids' dictionary too large for the front, which costs a namespace with several segments or a log one more round.
