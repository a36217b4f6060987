# How far a search goes

`search` is `cargo run --release -p freshet-bench --example search --`. "Passages" are 100,000 passages of the US Code at 384 dimensions, "chunks" are
1.08 million overlapping pieces of their text at 256, and "topics" are the benchmarks' generated rows. The machine was very busy, so trust counts over times.

## The problem
Two stopping rules in a row were fitted to our data sets, and each failed on the next. The [second](fitted-stopping-rule.md) gave a recall of 0.80 for rare
words, and 0.88 for ordinary filtered questions on the chunks, while it gave 0.98 on the topics and paid for that. It had grown to 1,190 lines and 46 constants.

So each namespace now [measures its own recall](recall-audits.md), and sets one number, the *effort*. That changes what a rule is for. It need not be right.
It should score few rows for a given recall, and need about the same effort for different queries, so that a mean over them hides little.

## Rules compared
`benchmarks/stopping_rules.py` walks through every cluster for 300 queries in each of 129 classes: seven data sets, with held-out rows, questions and rare words
as queries, under up to four filters and at three depths. It uses exact distances and clusters of 192 rows. Every rule visits clusters in the order of the
cosine that they need. Figures are geometric means of the rows scored.

| The rule stops on | Tuned to 0.95 for each class: top 1 / 10 / 100 | One threshold, for 0.92 in every ordinary class | Then, rare words on the chunks |
|---|---|---|---|
| Clusters visited, over the root of their number | 10,900 / 14,200 / 22,300 | 26,000 / 35,800 / 42,800 | 0.94 / 0.94 / 0.94 |
| The next cluster's needed cosine | 11,800 / 16,400 / 25,300 | 47,300 / 31,300 / 34,700 | 0.96 / 0.87 / 0.91 |
| *Lull*: clusters visited, over the mean arrival of the best 16 | 11,700 / 14,800 / 23,900 | 18,500 / 20,300 / 36,600 | 0.97 / 0.97 / 0.99 |
| *Risk*: the fitted tail of 998813d, summed over the clusters left | 11,400 / 13,600 / 19,400 | 16,900 / 15,500 / 20,700 | 0.85 / 0.82 / 0.87 |
| Risk and lull, when both agree | 9,700 / 13,000 / 19,800 | 11,700 / 16,100 / 20,400 | 0.85 / 0.90 / 0.88 |
| *Margin*: the deviations by which the next cluster must beat those visited | 9,500 / 12,400 / 18,800 | 13,600 / 18,600 / 28,200 | 0.81 / 0.83 / 0.88 |
| **Margin plus the logarithm of the lull** | **8,600 / 12,100** / 19,600 | **10,400** / 16,000 / 23,200 | 0.81 / 0.86 / 0.90 |

The last was chosen. It is the cheapest once tuned, which is what audits do, and it has no fitted tail. Its next band is simply every cluster under a threshold,
so no sum over all clusters is needed. The lull alone is the most even, and would be the choice if nothing measured recall.

No rule is good for rare words at a price that ordinary queries would want to pay. On the chunks, a recall of 0.95 at top 10 takes 48,000 rows for questions and
340,000 for rare words. For words that are planted at random, it takes 135,000 rows of 150,000.

## Classes of query
A search names its class once it has made the least effort, and the class's effort applies from there. There are 36, from three things:

- **Depth.** Top 1 needs a confidence of about 1 more than top 10. An answer of which one cluster holds over half is a depth of its own, since it is then
  all or nothing. That replaces the search for copies.
- **The filter's density** around the query.
- **Guidance.** The cosines that clusters reach were about 0.47 on the topics, 0.31 for questions on the passages, and 0.21 to 0.25 for rare words.

**Wrong guess:** that guidance would single out rare words everywhere, so that a new namespace could start cheaply on all other queries. On the chunks,
rare words reach 0.45 and questions 0.47. Their tail is heavy, and nothing in the first few dozen clusters shows it. So there are two tables. `Efforts::start` holds
on everything that we have, and costs about ten times as much on a million topics. `Efforts::usual` only says how classes compare.

`search --efforts 6,8,9,10,11` on the chunks with rare words, as the lowest recall of four filters. The ladder has been lowered a little since.

| Confidence | 6.5 | 7.75 | 8.5 | 9.5 | Every code |
|---|--:|--:|--:|--:|--:|
| Top 1 | 0.74 | 0.84 | 0.89 | 0.93 | 1.00 |
| Top 10 | 0.93 | 0.98 | 0.99 | 0.99 | 1.00 |

The floor gives 0.96-0.98 on the topics, 0.94 on the passages, and only 0.82-0.88 on the chunks. A floor that was safe for the chunks would cost every
other namespace twice as much, so it is the audits that protect such data.

## The special cases, switched off
All were removed at once, and the tests that each had been added for were kept as they were.

| Case | Without it |
|---|---|
| A walk for each small segment, and one for the large ones | One walk. Needed cosines compare clusters across segments, and each segment's two nearest are always visited. |
| Enclosing clusters, and strays | Not needed: a row is now [where its search starts](own-vector.md). |
| Blurred clusters | Not needed: clusters that share a rounded centroid now become one. |
| Sketches that recognise copies | The class of concentrated answers. Ten near copies of each passage got 0.995 with no poor answer. |
| Weights for tight and for thinly matched clusters, and fading | A plain mean of the last two thirds. |
| A second kind of evidence, for groups | Ten centroids are ranked for each cluster that is taken. With three, recall on the chunks fell by 0.05 at the same effort. |
| Caution that grew with the clusters; a tolerance by depth and by the share visited | Left to the audits. |
| A likely radius for the answer, beside the cautious one | **This one mattered, the other way round.** See below. |

One test then failed: far from tight groups, 7 answers in 300 were poor, and no confidence short of every code mended that. The likely radius had been set by a lucky
estimate in a wide cluster, and a tight cluster is either within a radius or out of reach. The first bands of the old rule had hidden this. Ordering by the shortlist's own
cautious radius mended it, and removed a constant.
