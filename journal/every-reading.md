# Indexing every reading: citations, spellings, prefixes and upgrades

## The problem

Seven open bugs had one cause. The `legal` tokenizer had to decide whether spaced letters were one word, and `to B. C judges` has the very shape of `sold to B. C sued`.
It had grown five lists of names, up to nine respellings of each query, an index of "marks", and a second test that read rows. Each wider rule was undone by its counterexample.
A review printed known initials at random among other letters, and the tokenizer missed 516 of 2,000.

The bug files said that no tokenizer could finish this, and that to index both readings would make `to C` match. The first is true of any that picks one reading. The second was a wrong guess: it holds only if a joined token does not say how many words it spans.

## The design

Each gap is tight, open or a break, by the characters around it ([`gaps.rs`](../crates/model/src/text/legal/gaps.rs)). Words across open gaps are indexed apart, and joined up to eight at a time. A query is a graph of the same kind, and a phrase matches where the two share a path.
Now none of the 2,000 is missed. The price is matches that the author did not mean: `B.C.` finds `sold to B. C sued`. A lawyer can discard a false hit, but never learns of a missed one.

| Choice | Rejected | Why |
|---|---|---|
| A joined token lies in the token's ordinary list, and its span in a small second lexicon | The span as part of the term, as in the prototype | One `I. N. S.` would make every BM25 query for `in` unite two lists, at about 20 ns a posting. Now BM25 and unordered filters read what they did before. This was reasoned, not built |
| Readings whose terms an index lacks are dropped first | Always walking the graph | Nearly every phrase is then a plain one, and keeps its fast path for all rows without a join |
| In unordered queries, a bare space or a change of case also parts words | Every open run as one phrase, as in the prototype | `U.S. v. Nixon` would not have scored the `U.S.` of `Nixon v. U.S.` |
| A stop word beside another initial is kept | Dropping it | `U. S. A.` would be `U. S.` and any word, and so match `U. S. C.` |
| One rule for sentences, which ends one only where that is certain | A guess for highlights, and certainty for `ContainsNear` | A row could match and have no highlight |

A text of random spaced letters makes an index about 14 times larger than the worst one before, by arithmetic. Builds that can give up still do. The merge that cannot is forecast for that, so turning `legal` on in a large namespace takes more and smaller jobs. A row cannot be split, so one value has at most 500,000 joins.

## The same word

Invisible characters, elided articles and decomposed accents were reported. The class also has line-end hyphens, `ß`, Turkish capitals and suffixes, Greek capitals, `ё`, Romanian cedillas, umlauts written with `e`, and the vowel signs of Arabic and Hebrew.
Each takes the cheapest means that is right: one spelling where nothing is lost, an open gap or a second token where the text is ambiguous, and further readings of the query alone where it can name them all.
That last means lets the default tokenizer find decomposed accents while its tokens stay turbopuffer's. Ordinary hyphens stay breaks, since `re-sign` is not `resign`.

## Prefixes

`terminat` must find `termination` and not `terminal`, and both are stored as `termin`.

| Option | Stemmed index | Verdict |
|---|--:|---|
| Match every stem that the prefix starts with | +0% | Finds `terminal` and `term` |
| Read the rows that have such a stem | +0% | `terminat` alone is in a quarter of contract clauses |
| Lists and positions for each word that was cut (built, `d68f25eb`) | +44% | Simplest, and a cold query takes no further round |
| For each such word, which of its stem's occurrences it has (built) | +10% | Chosen. Warm queries took about the same. A cold one may take one more round, to get from the word to its stem |

A prefix still matches stems too, since the reference used to tell users to give one.

## Upgrades

| Option | Verdict |
|---|---|
| Keep the old tokenizer until a feature is on | Right in any order, but keeps all that this change deletes |
| Answer from the old index as it is | Answers, and deletes, would change with indexing |
| Read every row until the rebuild | Right, but every query pays for as long as any process is old |
| Read the rows once, and then only those whose tokens changed | Chosen |

Of 103,951 real paragraphs and clauses, 334 count as changed under `legal`, and 8,395 with stop words and folding too. The test for "unchanged" was held against the code of `2dae3d4` and `e61725e3` on those and on 400,000 random texts, under 19 sets of options.
That found two faults in the new tokenizer, with a Hebrew word's last apostrophe and an accent after a period.

Rebuilding waits until every member is upgraded, so an older indexer is never sent the same job for ever, and the pause that guarded against that is gone.

Two nodes and two indexers of `e61725e3` were upgraded one by one under writes and keyword queries, with 133,000 rows in each of a `legal` and a stemmed namespace. In three runs, two of them indexers first, no request failed and no answer was wrong. The first runs showed two faults:

- The older `freshet verify` called a new index damaged, since it has more tokens than words. Such indexes now have a kind of their own, which it skips.
- The first queries took up to 9.6 s on a crowded machine, since each both searched and tested every row. Testing first, and sharing that work, brought the slowest to 1.7 s.

One case is left. An older node cannot search a new `legal` index. If upgraded indexers build over 100,000 rows of a namespace for it, that node gives 409s until it is upgraded. So they refuse its large merges, and only new rows or a purge can get there.

## Cost

100,020 paragraphs of the US Code in one segment, by `crates/search/examples/keywords.rs` on one thread, before and after. Query times are means of each query's best of nine, in milliseconds.
The machine was two to four times overloaded, so differences under a fifth are noise. Indexing is the best of nine runs on 10,000 of the paragraphs.

| Options | Index, MB | Indexing, ms | BM25 | Phrase | Prefix | Prefix near `shall` | BM25 of spaced citations |
|---|---|---|---|---|---|---|---|
| default | 13.47, 13.47 | 162, 163 | 0.82, 0.83 | 0.43, 0.40 | 0.12, 0.12 | 0.84, 1.19 | 0.60, 0.61 |
| `stemming` | 12.51, 13.81 | 190, 281 | 0.85, 0.80 | 0.43, 0.45 | 0.07, 0.14 | 0.52, 1.03 | 0.90, 0.58 |
| `legal` | 13.65, 13.46 | 300, 213 | 0.82, 0.84 | 0.52, 0.36 | 0.12, 0.11 | 0.79, 0.97 | 0.39, 1.13 |

With `legal` and `stemming`, indexing went from 334 to 319 ms. Stemmed prefixes were quick because many found nothing.
Filtering word by word first made indexing 44% slower by default and 84% slower with stemming. Borrowing plain words, and a table of recent stems, won back the first and about half of the second.
