# The rest of the query language

**Problem.** A trial on legal text found that phrases missed citations, that proximity could take 22 s, and that there were no highlights, groups, patterns
or "one hit for each document". Each had to be exact, the same in the tail and in segments, and free for a plain vector query. Only one design was built for each
decision, so the alternatives were rejected by argument, except where a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Globs, regular expressions, fuzzy text, whole arrays, "same sentence" | One mechanism. The filter is compiled twice, with each such test taken as true and as false, and only the rows between the two are read. Binding adds what an index can answer, such as a glob's literal prefix | A trigram index is a new stored form for the least used filters. Reading every row, as unindexed attributes used to, ignores the rest of the filter |
| Proximity | One pass over a row's sorted occurrences: a sliding window, or if they overlap, the best placement for each set still in reach | Trying every subset at every start, which was built first (figures below). Greedy placement is wrong when phrases overlap. Exact placement is a hard problem in general, so the worst case is still 256 sets |
| `limit.per` | Ask for twice the rows. If too few are left, filter out the groups that are full, and ask again | Asking for more and more rows reads all of a large group. A limit inside each ranking would need each row's values in three searches that have none |
| Several sort keys | Rank by the first. Then fix the last row's value as a filter, and rank by the next | Reading all the rows that tie on the first key, which may be most of them |
| Scores that read an attribute | Walk its column into an array of each row's worth, and treat that as one more leaf of MAXSCORE | Reading only the survivors' rows needs rounds inside the search, and prunes little when the boost is as large as the text's score. The price is time and memory for every matching row |
| Computed scores and highlights | Score the returned rows from their text, with the ranking's own formula and statistics | Offsets in the index would enlarge it for the sake of ten rows |
| Dropping an attribute | It keeps its number and loses its name. Every fold and merge leaves its cells out | Reusing the number would need every old segment rewritten first |
| A changed text option in a large namespace | A 409 while over 100,000 rows lack the index | Always analysing the rows, which was built first: 2.2-2.7 s of CPU for each query on 644,000 rows. Serving the old options needs both in the schema |

## The legal tokenizer

It rewrites the text and then splits it as `word_v4` does, keeping a list of its edits so that highlights point into what is stored.

- Initials must be joined, since `USC` cannot be split. That depends on context, and the traps are `v. U.S.` and `Exhibit A. U.S. courts`. So `v` is never an initial
  before a space, and the letters of one run must be spaced alike. Two spaced runs that meet, as in `U. S. S. Ct.`, are still joined.
- NFKC alone glues a footnote's number or `™` to the word before it. Those become spaces.
- Splitting wherever a letter meets a digit would make `F3d` equal `F.3d`, but would also cut up hashes and part numbers. Only `2d`, `3d`, `4th` and `5th` are set apart.
- Unicode's sentences end at `v.` and `S. Ct.`, which would make "same sentence" useless around a citation. Under this tokenizer, initials and 44 abbreviations end none.

## Vectors that come later

A nullable vector has a hidden attribute that says which rows have it. The other rows are indexed with a stand-in, and every search is filtered by that attribute. So the vector index knows nothing of nulls, and
`["embedding", "Eq", null]` is an ordinary filter. An index of only some rows would save their codes, but not their place in the row table, and every part of a search would need a second numbering.

Zeros were the first stand-in. They moved the index's centre, so other rows' vectors now stand in, and each merge chooses them anew, so that no deleted vector lingers. This is recall at 10 on 100,020 real passages, with 200 questions:

| Rows that have the vector | 5% | 30% (Euclidean) | 50% | All |
|---|---|---|---|---|
| Zeros, two runs | 0.86, 0.87 | 0.95, 0.95 | 0.98, 0.97 | 0.96, 0.96 |
| Other rows' vectors | 0.99 | 0.98 | 0.98 | 0.96 |

A stand-in costs as much as a vector, so a null counts towards the backlog, and a merge's estimate includes the vectors that it will add.

## Followers

A limit on groups can be judged beside entries in doubt by the old rule: a row that was left out gave way to rows of the answer. Sort keys are judged by the first alone.
Groups, and any computed BM25 score or highlight, depend on every row, and are [run in each possible state](text-index.md#followers-while-the-owner-is-away).

## Checks

Random histories compare each of these with brute force (`crates/search/tests/search/shaping.rs` and `text/`), also beside entries in doubt. The text tests in the official Python and TypeScript repositories (2.8.0) pass unmodified, except `schema and metadata`, which expects a stale count.
The simulation checks patterns, sort keys, `limit.per`, groups, highlights by word, fusion and a nullable vector, through faults and on followers. The fault run has none of these.
