# The text index

**Problem.** Legal research needs exact words, citations and phrases as much as it needs similar passages. `full_text_search` was accepted and did
nothing. Keyword search has to keep the promises that the rest does: every acknowledged write is seen, and indexing changes no answer.

The layout is in [formats.md](../docs/formats.md#texts), and the code in [`model/text`](../crates/model/src/text),
[`index/text`](../crates/search/src/index/text) and [`query/scored`](../crates/search/src/query/scored). Unless a row says otherwise, only one design was built,
and the alternatives were rejected by argument. [The rest of the query language](query-language.md) has a page of its own.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A library for the index | Our own lists, on `bitpacking` and the segments' dictionary and row numbers | tantivy's reads block, its `k1` and `b` are constants, and its statistics count deleted rows |
| Statistics | Exactly the live rows, worked out by each query | Counting dead rows makes scores shift at every merge, and then no model can check them. Subtracting at write time needs the old row's text, which puts reads of the bucket on the write path |
| What bounds a group | In each of four ranges of frequency, its least length for each occurrence ([below](#speed-and-size)) | A stored score goes wrong when the statistics, `k1` or `b` change |
| Where a row's length is | In one array, of two bytes a row | A copy in each posting was built first, to spare a query the array. It made the index a third larger, and any segment with scattered hidden rows read the whole array anyway |
| Options that change | The index names its analysis. A part that lacks the right one is searched by analysing its rows, and is rewritten | Always a 409 refuses what we can answer quickly. It is kept for [large namespaces](query-language.md) |
| Merges | Analyse the texts again | Renumbering old lists would make each share of a split merge read every list, and needs the other path anyway for changed options |
| The tail | The same bytes as in a segment, in memory | A second form needs a second scorer |
| Top rows | Block-max MAXSCORE over windows of 4,096 rows | WAND sorts its cursors at every step, which is slow for the long queries that questions make |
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

## Speed and size

[`benchmarks/against_tantivy.py`](../benchmarks/against_tantivy.py): 757,239 paragraphs of the US Code (146 MB), a tenth deleted, top 10, one query at a time. Median / p99 in ms.
**These are rough.** The machine had two to four times more work than cores, and each column is one run, at a different time. Freshet's include 0.1 ms of HTTP, and only 998813d was built with LTO.

| | tantivy 0.27, two runs | 998813d | One bound for a group (b3d63e5) | Four bounds, two runs |
|---|---|---|---|---|
| Index | 55 MB | about 74 MB | about 54 MB | 54, 55 MB: 37% of the text |
| 1-3 words | 0.37 / 4.4, 0.59 / 5.8 | 3.0 / 14 | 2.2 / 11 | 0.83 / 3.2, 1.3 / 4.6 |
| Headings | 0.36 / 6.7, 0.37 / 11 | 4.1 / 19 | 1.3 / 6.0 | 1.4 / 4.8, 1.9 / 8.0 |
| 25-60 words | 33 / 180, 51 / 302 | 21 / 54 | 12 / 45 | 14 / 44, 16 / 75 |
| Three-word phrase | 0.27 / 9.4, 0.41 / 18 | 7.4 / 42 | 2.2 / 30 | 2.7 / 16, 2.8 / 22 |
| Headings under a filter of 1% | | 5.2 / 14 | 1.2 / 4.6 | 2.7 / 7.0, 1.4 / 4.9 |
| `ContainsNear`, eight common words | | 1,151 | 66 | 71, 220 |
| `ContainsNear`, `the` eight times | | past the deadline | 86 | 104, 166 |

- **Live counts** were most of a short query. Each segment now remembers them for one set of hidden rows, and a query corrects them for the few rows in which its own set differs.
- **A wrong guess:** that the least length for each occurrence, beside the greatest frequency, would be a tight bound. The first comes from a short row and the second from a long
  one, so by a rough calculation hardly a group could be skipped. Four ranges of frequency cost three more bytes for 128 postings, and halved the time of short queries.
- The first run with four bounds scored each posting before it looked at the filter, which was slower under a filter. The second has that undone.
- **The target is missed at the median,** by 2-5 times for short queries and 7-10 for phrases. It is met for long queries, and for size. We think that the cause is the order of rows: tantivy
  keeps that of the documents, so a word's rows lie together, while clustering scatters ours, and nearly every group of a common word holds a candidate. That was not tested.
  A query also copies and parses its lists each time, and a phrase its positions too.

## What does not scale yet

- A query reads every row's length: 2 MB for a million rows, when it is cold.
- A query copies and holds its terms' whole lists, and a phrase their whole positions. No window bounds that.
- A token filter is evaluated for a whole segment, even if a vector search visits little of it.
- The backlog counts a row's text but not its index in the tail. A merge that adds a first index only guesses its memory, by halving its shares.
- An indexer of an older build does not add the index, so until it is upgraded the same segments are rewritten every few seconds.
