# Tokens that carry a filter

## The problem, and how we knew

An access list was only a filter that the application had to remember. LangChain's store ignores the usual spelling `filter=`, and so returned every row.

## The design

| Question | Chosen | What lost, and why |
|---|---|---|
| Who signs? | A node, under the cluster's secret | The client, offline. Nodes have only a key's SHA-256, so whoever could read the key file could sign. Public keys would be a second kind of key |
| Where is the filter joined? | In the JSON, on the node that has the client | A field of the forwarded request. Followers, holders and parts would each have to heed it, and an older node would skip it and show every row |
| How are subqueries found? | Any object that has `$select`, anywhere | A walk of the parsed filter would miss a place that is allowed later |
| Which calls? | Only queries | Metadata, recall and explanations each tell of all rows, and filtering them is work that nobody has asked for |
| What if a new path forgets? | `Authorized::describe` refuses a token | |
| One namespace? | `namespace`, beside `prefix` | With prefixes alone, `matter-1` reaches `matter-12` |

The second and third choices were later reversed: see [envelopes](envelopes.md).

A key's request pays nothing: a token is looked for only after the key was not found. The test compares each reply with that of a namespace which has only the visible rows.

A filtered top 10 took 0.74 and 0.79 ms with a token, against 0.59 and 0.63 with a key and the same filter, on 1,000 rows. On 50,000 it took 1.26 and 1.22 against 1.20 and 1.19. The conditions were [those of embedding](embedding.md#timings).

## Scores

At first `BM25` counted words over the whole namespace, so a score told how many hidden rows have a word. We had guessed that counting within the filter would cost too much. It does not, since a search has each word's whole list at hand anyway.

| Option | Verdict |
|---|---|
| Show no scores | The order of two rows that have different words tells the same |
| Weigh all words alike | Sound and free, but a worse ranking, and not that of a namespace with only those rows |
| Count among the rows of the query's whole filter | Sound, but a score would then change with each facet that a user picks |
| **Count among the rows of the token's filter** | Chosen, and the only one that was built |

The filter travels as the request's `among`, which the parser joins to each query's filter. So nodes still see only ordinary queries, and one that does not know the field refuses it. A query without `BM25` is sent as before.
Each part's counts are replaced once its lists are gathered. Rankings, computed scores, highlights, spread namespaces and queries across namespaces all take their counts from there.

These are medians of 40 in milliseconds, with a key and the same filter and then with a token. Texts have 40 words by Zipf's law. It was a development build, warm, on a busy machine. The worst runs took up to 11 ms with a token, and 7 without.

| The filter passes | 2,000 rows: common words | 200,000: common words | 200,000: rare words |
|---|---|---|---|
| 1% | 0.54; 0.79 | 1.3; 2.3 | 1.0; 1.5 |
| 50% | 0.55; 0.69 | 1.4; 2.8 | 1.7; 2.4 |
| 100% | 0.52; 0.67 | 1.6; 3.3 | 1.6; 2.4 |

So it at most doubles the time, of which about 0.15 ms is the token's own. The cost grows with the rows: the filter is evaluated once more for each `BM25`, and no posting of a common word is skipped.

## Left open

A query's time still depends on the other rows, and on how many of them have its words.
