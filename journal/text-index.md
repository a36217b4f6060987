# The text index

**Problem.** Legal research needs exact words, citations and phrases as much as it needs similar passages. `full_text_search` was accepted and did
nothing. Keyword search has to keep the promises that the rest does: every acknowledged write is seen, and indexing changes no answer.

The layout is in [formats.md](../crates/search/README.md#texts), and the code in [`model/text`](../crates/model/src/text),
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
| Merges | Analyse the texts again. They now [merge the lists](bulk-loads.md) | Renumbering old lists would make each share of a split merge read every list, and needs the other path anyway for changed options |
| The tail | The same bytes as in a segment, in memory | A second form needs a second scorer |
| Top rows | Block-max MAXSCORE over windows of 8,192 rows | WAND sorts its cursors at every step, which is slow for the long queries that questions make |
| `Sum`, `Max`, `Product` | Bound by the sum of the leaves, then score the survivors exactly, in one fixed order | Using the bounding sum as the score would add terms in an order that differs between windows, so equal documents might not tie |
| Many ties | Walk the index of ids for the lowest | A prefix gives every match the score 1, and reading all their ids would read all their rows |

## Followers while the owner is away

Any row changes every score, so an entry in doubt cannot be judged alone, as it is for a vector query.

| Option | Verdict |
|---|---|
| Answer with the statistics of the confirmed state | Scores would be stale, and the order might be, against the promise |
| Show the entries in doubt | A paused owner may still answer without them |
| Accept scores that agree within the API's 1e-5 | By argument it would seldom apply: a hundred rows among a million move `N` by 1e-4 |
| **Run the query in every possible state, and answer if the results look alike** | Chosen. A fusion shows only ranks, so a hybrid query usually passes. So does a count that the entries leave alone |

A plain keyword query therefore still waits for the takeover if any text was in flight. How many hybrid queries pass under load has not been measured.

## A merge's memory

A term takes some 200 bytes in the hash table that inverts a text, so text of distinct words took thirty times its size. The table now holds at most 200,000 terms, and
becomes a sorted run when it is full. Inverting one range of terms at a time would bound it further, but would analyse such a text a hundred times over. The estimate that splits a
merge goes by the old index, or by three times the rows if there is none. That replaced halving the limit. The figures are from counting the structures, and not from a measured peak.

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

On 100,020 passages of the US Code with `e5-small` vectors, the query is the heading of a section, and a hit is a passage of that section in the top 10 (`keywords.py compare`, 9c29617).

| 500 queries | Vector | Keywords, stemmed | Hybrid (RRF of 50 each) |
|---|---|---|---|
| Hits | 54.2% | 54.0% | 58.2% |
| Mean reciprocal rank | 0.391 | 0.405 | 0.444 |

## Speed and size

[`benchmarks/against_tantivy.py`](../benchmarks/against_tantivy.py): 757,245 paragraphs of the US Code (146 MB), a tenth deleted, top 10. Both run as libraries on one thread. Our rows have random vectors,
which scatters them; tantivy's stay in the documents' order. There are 1,000 queries of each kind, drawn with a seed that was not used in tuning. Each cell is the median / p99 in ms, of each query's best of three.

| 4cd0271 | tantivy 0.27 | Freshet | Under a filter of 10% | of 1% |
|---|---|---|---|---|
| Index | 54.7 MB | 53.8 MB: 37% of the text | | |
| 1-3 words | 0.26 / 2.9 | 0.18 / 1.5 | 0.20 / 1.5 | 0.20 / 0.5 |
| Headings | 0.25 / 5.2 | 0.31 / 1.6 | 0.26 / 1.2 | 0.25 / 1.0 |
| 25-60 words | 25 / 145 | 3.6 / 12 | 2.3 / 4.8 | 2.2 / 4.1 |
| Three-word phrase | 0.17 / 7.9 | 0.26 / 9.3 | | |

That is one turn each, on a quiet virtual machine. In three more on an overloaded machine, our medians were 0.6-1.1 times tantivy's for 1-3 words, 1.4-2.0 for headings, 0.16-0.19 for long queries and 1.5-2.7 for phrases.

**The median is still missed for headings and phrases,** and a filter adds 0.02 ms to the shortest queries. The profile of a phrase is mostly seeks into groups and their positions. We think that the order of rows
is the cause, since a rare word's rows then each fall in another group of a common word, but that was not tested. Bitmaps for the densest lists would spare a seek its decoding, and were not built.

These steps were timed on 400 queries and a busy machine, where tantivy took 0.53, 0.47-0.59, 39 and 0.32 ms.

| Median in ms | 1-3 words | Headings | 25-60 words | Phrase |
|---|---|---|---|---|
| Before (d95dfd3) | 0.38 | 0.65 | 6.6 | 1.32 |
| Lists and positions read in place; headers of one size; a phrase stops at the first word that does not fit | 0.24 | 0.63 | 7.6 | 0.34 |
| No branch on a row in the inner loops; a narrow filter drives the search; wider windows (6801c87) | 0.20 | 0.32 | 3.0 | 0.26 |
| The rarest terms' rows scored first, to raise the threshold early (4867639; removed) | 0.18 | 0.31 | 3.2 | 0.27 |

- **A wrong guess:** that a low threshold in the first windows was costly. Raising it early changed nothing that could be told from noise.
- Much of the gap that was first reported was in the measurement. Ours went through HTTP and Python, at another time than tantivy's.
- Under light writes a tail has some 200 chunks, and finding terms in them by binary search was the largest item of a loaded node's profile. They are now hashed.

## Under load

`freshet bench hybrid`: 2 million rows with 1 KB of text in 100 namespaces, a bucket at 100-200 ms, 1,000 batches and 5,000 filtered hybrid queries a second. Four nodes and two indexers shared
two machines of 8 cores. The runs of 20 s followed each other on the same data, at about 4cd0271.

| Run | p50, ms | p99, ms | Refused | Wrong |
|---|---|---|---|---|
| 5 s after the bulk load was indexed | 14.7 | **319** | 0 | 0 |
| Second | 4.5 | **56** | 0 | 0 |
| Third | 3.6 | 14 | 0 | 0 |
| Fourth | 4.2 | 18 | 0 | 0 |
| Then keywords alone | 3.0 | 9.7 | 0 | 0 |

So the target of 50 ms holds only from about a minute after a bulk load. The likely causes are the load's last merges, and vector searches that are still at their starting effort.
An earlier build, on one machine with the nodes held to four threads each, refused 3-13% of the queries in that first run, while cores were idle. The scenario now gives them eight.

`freshet bench cold-keywords --nodes 1 --latency 500` makes a first keyword query to a million rows. Of 16, 14 took 2.08-2.36 s, which is four round trips. Two took 2.52 and 2.56 s, and whether that was a fifth trip
or the busy machine is not known. Before, 1 of 8 took 2.75 s. A tie at the end of the page was found to cost further rounds, and the page is now fetched beside the ids that settle it.

## The first measurements, through HTTP

The same paragraphs, one query at a time. Median / p99 in ms.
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

## What does not scale yet

- A query reads every row's length: 2 MB for a million rows, when it is cold.
- A query fetches and holds its terms' whole lists, and a phrase their whole positions. No window bounds that.
- A token filter is evaluated for a whole segment, even if a vector search visits little of it.
- The backlog counts a row's text but not its index in the tail.
- An indexer of an older build does not add the index, so until it is upgraded the same segments are rewritten every few seconds.
