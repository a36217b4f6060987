# The text index

**Problem.** Legal research needs exact words, citations and phrases as much as it needs similar passages. `full_text_search` was accepted and did
nothing. Keyword search has to keep the promises that the rest does: every acknowledged write is seen, and indexing changes no answer.

The layout is in [formats.md](../docs/formats.md#texts), and the code in [`model/text`](../crates/model/src/text),
[`index/text`](../crates/search/src/index/text) and [`query/scored`](../crates/search/src/query/scored). Only one design was built for each decision
below, so the alternatives were rejected by argument and not by measurement.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A library for the index | Our own lists, on `bitpacking` and the segments' dictionary and row numbers | tantivy's reads block, its `k1` and `b` are constants, and its statistics count deleted rows |
| Statistics | Exactly the live rows, worked out by each query | Counting dead rows makes scores shift at every merge, and then no model can check them. Subtracting at write time needs the old row's text, which puts reads of the bucket on the write path |
| What bounds a group | Its greatest frequency and least length | A stored score goes wrong when the statistics, `k1` or `b` change |
| Where a row's length is | In each of its postings | An array alone is smaller, but every query would have to hold four bytes for every row of the namespace. The array is kept for subtracting hidden rows |
| Options that change | The index names its analysis. A part that lacks the right one is searched by analysing its rows, and is rewritten | A 409 needs a state that all nodes agree on, and refuses what we can answer. Columns already work this way. The price is that each query reads all such rows meanwhile |
| Merges | Analyse the texts again | Renumbering old lists would make each share of a split merge read every list, and needs the other path anyway for changed options |
| The tail | The same bytes as in a segment, in memory | A second form needs a second scorer |
| Top rows | Block-max MAXSCORE over windows of 2,048 rows | WAND sorts its cursors at every step, which is slow for the long queries that questions make |
| `Sum`, `Max`, `Product` | Bound by the sum of the leaves, then score the survivors exactly, in one fixed order | Using the bounding sum as the score would add terms in an order that differs between windows, so equal documents might not tie |
| Many ties | Walk the index of ids for the lowest | A prefix gives every match the score 1, and reading all their ids would read all their rows |

A follower that probes the bucket answers a scored query only if no entry is in doubt, since any row changes every score.

## Traps in the analyser

- `alyze`'s Greek stemmer panics on `αντιθετε`, and one such row would stop a namespace from loading. Greek goes through `frostem`. A test gives 100,000
  random words in five scripts to each of the 18 languages. That is evidence, and not proof, that no other word does the same.
- Its buffer caches stems without their language, so a shared buffer would give German text English stems. Ours is replaced when the language changes.
- It panics on options that do not go together. Only checked options can make an `Analysis`, and a test tries every mix.
- A wrong guess: when that Greek word did not stem to what was expected, an empty stem was blamed. It stems to `ανετ`.

## Figures

[`benchmarks/keywords.py`](../benchmarks/keywords.py) takes them through the HTTP API.

| nDCG@10 on ACORD (3,931 clauses, 57 queries) | Freshet | The formula by brute force |
|---|---|---|
| Default options | 0.445 | 0.445 |
| With stemming | 0.490 | 0.490 |

Speed has had only a rough look: a development build on a machine with three times more work than cores, 100,020 passages of about 60 words, and 1,080
questions, warm. In three runs the median was 3.0-3.6 ms for BM25 and 4.1-4.8 ms for a phrase, against 0.4-0.6 ms for the simplest query. The 99th
percentiles were 15-73 ms and 19-24 ms. Nothing has been tuned, or compared with another engine.

## What does not scale yet

- In a segment that hides any row, a query decodes the whole of each of its lists to count the live rows. Those counts could be cached.
- A query copies and holds its terms' whole lists, and a phrase their whole positions. No window bounds that.
- A token filter is evaluated for a whole segment, even if a vector search visits little of it.
- The backlog counts a row's text but not its index in the tail. A merge that adds a first index only guesses its memory, by halving its shares.
- An indexer of an older build does not add the index, so until it is upgraded the same segments are rewritten every few seconds.
