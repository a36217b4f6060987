# A lower floor, luck at top 1, and who pays for audits

[Audits](recall-audits.md) held their target, with four faults. The headline got 0.98 for a target of 0.95 and paid for it. At top 1, both the recall and its
reported figure were sometimes too low. No key paid for audits. And nobody had measured a saturated node.

`audits` is `benchmarks/recall_audits.py`. Steps are numbered as they are now, so the old floor is step 1.

## Telling luck from bias
One run on a node cannot: 1,000 queries at top 1 have a standard error of 0.007, and the controller's own path is random too. So a throwaway patch recorded the class,
distance, recall and rows scored of 1,000 queries at every step, and replayed them through the real controller and budget, 100 to 400 times for each cell, at 12 ns a row.
A replay knows the *true* recall at every moment, which is the mean of all recorded queries at the efforts in force. The replay only guided the choices. The figures
[at the end](#what-it-holds-now) are from real nodes.

## The floor
**Wrong guess:** that the headline's searches sat on the floor. A count of their steps showed three in four at step 2, the usual effort, in namespaces of 10,000 rows and more.
Pooled audits could only raise the usual effort, and a class needed some twenty audits of its own to get under it. Such a namespace has several busy classes, and gets a few audits a second at most.

How low a floor could be, by `search --segments 100000 --efforts` on the topics at top 10, with rows scored:

| Confidence; deviations | No filter | One row in ten | Away from the query |
|---|---|---|---|
| 3.9; 1.35 (step 2) | 0.979; 17,900 | 0.969; 3,100 | 0.981; 39,000 |
| 3.5; 1.3 (step 1) | 0.975; 14,500 | 0.961; 2,600 | 0.976; 32,300 |
| **3.1; 1.15 (step 0)** | 0.964; 11,900 | 0.947; 2,200 | 0.959; 25,100 |
| 2.7; 1.0 | 0.949; 10,000 | 0.934; 1,900 | 0.933; 18,000 |
| 2.3; 0.9 | 0.935; 8,200 | 0.914; 1,600 | 0.898; 12,000 |

Under 3.1 the default target is not met even on this data, and a filter that shares its class with easy queries nears 0.9. So there is one new step.

| Replayed on 100,000 topics under all 17 filters, with 90 audits | Recall | Rows scored |
|---|--:|--:|
| Before | 0.983 | 6,830 |
| The new step alone | 0.983 | 6,830 |
| The pool may go one step under the usual effort, to the old floor | 0.979 | 6,050 |
| **The new step, and the pool may go two under** | 0.973 | 5,480 |

Letting the first six audits do that put the first 250 queries on the chunks under 0.92 in 3-4% of replays, against 0-1%. So it takes sixteen. Classes whose
answer is all or nothing never go under by the pool, since a few audits say little about rare, large losses.

The allowance for audits stays as it was. It is what takes namespaces off their starting and usual efforts, which saves more than it costs.

## Luck at top 1
The test for lowering an effort added standard errors to the mean loss, and took them from the sample. A sample with no miss has none. So sixteen lucky audits, which
come one time in eight at a recall of 0.88, proved an effort. The variance is now at least that of rows missed independently at the allowed rate, as in a score test. It adds no constant.

| Replayed on the chunks at top 1, without a filter | Before | After |
|---|--:|--:|
| Questions: runs whose true recall, after 1,250 queries, is over 0.01 under the target | 6% | 0% |
| Rare words after questions: runs under 0.9 in queries 101 to 300 | 9% | 1% |
| The same in queries 1 to 100, before the drift is noticed | 33% | 18% |
| Questions: runs whose reported recall is over 0.02 from the truth, after about 120 audits | 32% | 10% |
| The same under a filter, which makes audits cheaper: about 450 | 10% | 6% |
| Questions: rows scored, after 1,250 queries | 226,000 | 355,000 |

So the misses were real, and not the check's. The price is a higher effort at top 1 until there are a few hundred audits. Top 10 changed by under 5%.

What is left of the reported figure's error is sampling: a standard deviation of 0.011 around a mean of +0.005, since the first audits are of answers at the starting effort.
A prior would narrow it, but only by pulling the figure towards the target, which would hide a real fault. Twice the pool's standard errors, twice its memory, a quicker
drift, and equal weights for early audits each changed no share above by more than four points, and were left out.

## Ties by rounding
On the class `growing`, audits found misses at top 1 that brute force did not. Its queries are sums of two rows, which are therefore equally near: in 96% of them, to
within a millionth. The audit compared `f32` distances exactly, so finding the other row was a miss. Distances within a millionth are now a tie. That class then
reported 0.983, with 0.983 over the 1,500 queries in the middle and 0.994 over the last 500.

## Who pays
With one price for a node, a key whose namespaces were all new took every audit: 1.82 s a minute against none for another key. Now each key has a price, and the
overdrawn keys divide the allowance. Keys are hashed to 251 accounts, so there is no lock and no map. A whole allowance for each key would have been simpler, but unbounded.

An audit is also searched in its key's share of the query lane, in place of the background lane. It has a line of its own there, since each of its searches would otherwise wait behind
all of the namespace's queries. That also shortens a saturated node's time at a wrong effort. `audits --only saturated` sends the chunks' queries on 64 connections to a node on one core:

| Recall in seconds 0-5 / 5-10 / 10-20 | Background lane, at 4cabcde | Query lane, at 4cd0271 | Its first 250 answers |
|---|---|---|--:|
| Questions to a new namespace, top 1 | 0.962 / 0.985 / 0.985 | 0.990 / 0.991 / 0.979 | 0.992 |
| The same, top 10 | 0.912 / 0.927 / 0.981 | 0.983 / 0.986 / 0.981 | 0.979 |
| Rare words to a new namespace, top 1 | 0.837 / 0.882 / 0.982 | 0.959 / 0.984 / 0.980 | 0.940 |
| The same, top 10 | 0.871 / 0.920 / 0.970 | 0.945 / 0.958 / 0.965 | 0.923 |
| Rare words after 30 s of questions, top 1 | 0.909 / 0.995 / 0.993 | 0.950 / 0.997 / 0.987 | 0.872 |
| The same, top 10 | 0.902 / 0.976 / 0.979 | 0.948 / 0.972 / 0.970 | 0.919 |

The index also became faster between those commits. With the lane changed but an earlier index (ec20cc5), on a busy machine, the first five seconds had 0.990, 0.972, 0.942, 0.940, 0.913 and 0.922,
and the first 250 rare words to a new namespace had 0.904 at top 1. That is the price of a busy node's reduced starting effort.

## What it holds now
At 4cd0271, on quiet virtual machines of four cores, with one run for each figure. Three figures are for top 1 / 10 / 100. `audits --queries 1000` gives, as the worst of
easy and hard queries under four filters:

| | First 250 queries | Queries 1,251 to 2,250 | Cold | Poor answers at top 10 | Reported against true: the largest difference |
|---|---|---|---|--:|---|
| Generated | 0.992 / 0.981 / 0.982 | 0.980 / 0.967 / 0.967 | 0.992 / 0.999 / 0.995 | 0.0% | 0.012 / 0.011 / 0.005 |
| Passages | 0.984 / 0.975 / 0.979 | 0.970 / 0.966 / 0.972 | 1.000 / 0.998 / 0.996 | 0.0% | 0.016 / 0.013 / 0.003 |
| Chunks | 0.964 / 0.963 / 0.952 | 0.970 / 0.965 / 0.962 | 0.948 / 0.987 / 0.986 | 0.1% | 0.014 / 0.012 / 0.016 |

Time ran out for three of the 72 cold cells, which are rare words under the filter `away` on the generated data. At 4cabcde, whose slower index gave fewer audits, the chunks'
reported figure was 0.025 too low in one of 24 cells, and 0.022 too high in two of the 16 interleaved runs. One of those had a mean of 0.942 over its 6,000 queries.
At 245bb71, after the last changes to the index, all 24 warm cells of the passages and 12 of the chunks' were run again. The lowest were 0.960 at first and 0.951 later, and the reported figure was within 0.016.

| Trial | Result |
|---|---|
| `--queries 15000` on the chunks, without a filter, at top 1 and 10 | Recall was 0.966 or more, and the reported figure within 0.011. |
| `--only targets` | None of the 90 figures was under its target. The lowest were 0.930, 0.946, 0.960, 0.972 and 0.993. |
| `--only interleaved` | Under a filter, the one query in 20 had 0.952 or more. As a rare word without a filter it had 0.936 or more, but for **0.81 at top 1 on the generated data**. Those words fall in the same classes as the easy queries. The old floor gave the same there: 0.77 to 0.86 in six runs. |
| `--only change` | Queries 101 to 300 had 0.958 or more in eleven runs of twelve. **On the chunks at top 1 without a filter they had 0.845**, after 0.83 in the first 100, and before 0.993. The worst 20 in a row had 0.50 at top 1, and 0.88 at top 10. |
| That cell again, to see how often | In 6 more runs, on a busy machine and in five segments, the first 100 had 0.91 to 0.96, and the next 200 had 0.910 to 0.975. At 4cabcde they had 0.95 and 0.945. |
| `--only takeover`, on the chunks | The successor began with 463 of 578 audits, and 339 of 388. Its first 100 searches took half and four fifths as long as a new namespace's, but twice as long as the old owner's last. |
| `freshet bench recall --vectors`: 20 classes, two layouts, warm and cold | The lowest mean was 0.995 / 0.978 / 0.978, and the lowest cell 0.961 / 0.938 / 0.943. At most 0.2% of answers were poor. No row was lost, and no tie was repeated or skipped in paging. |
| `benchmarks/recall_classes.py`: the eleven [unseen classes](unseen-classes.md) | The lowest recall was 0.960 warm and 0.992 cold. The reported figure was within 0.014 in 32 of 33 runs, and **0.023 too high** on `holes` at top 1, against 500 queries. With `--own 100000`, `two_models` lost no row. |

On the chunks, rare words lie about half a standard deviation further away than questions, and the alarm for a drift is at 0.45. So it probably came late in that run, and audits at
top 1 need about twenty to notice by themselves. A lower alarm would be fitted to these data, and each false one gives a busy namespace its starting effort. It was left as it is.

## What the headline costs against 998813d
`freshet bench headline --seed 1 --seconds 15 --binary PROGRAM`, with plain release builds in turn, on a 32-core virtual machine that a few cores of other work shared. The new build has a faster index too, so this is not the cost of audits alone.

| | 998813d | 9abf4da |
|---|---|---|
| Nodes' cores | 16.4, 16.4, 16.1 | 14.3, 14.0, 13.4 |
| Of those, audits | | 0.28, 0.29, 0.27, which is 2.0% |
| Query p99, ms | 11.5, 7.4, 6.9 | 4.2, 4.0, 3.7 |
| Lowest recall of 17 filters in the hot namespace, from 200 queries each | 0.970, 0.972, 0.972 | 0.938, 0.934, 0.943 |

The hot namespace's worst filter is up to 0.016 under the target of 0.95. A sample of that size, and the choice of the lowest of 17, explain about that much, but a larger sample was not taken.
