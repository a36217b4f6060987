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

A key's request pays nothing: a token is looked for only after the key was not found. The test compares each reply with that of a namespace which has only the visible rows.

A filtered top 10 took 0.74 and 0.79 ms with a token, against 0.59 and 0.63 with a key and the same filter, on 1,000 rows. On 50,000 it took 1.26 and 1.22 against 1.20 and 1.19. The conditions were [those of embedding](embedding.md#timings).

## Left open

`BM25` counts words over the whole namespace, so scores tell how many hidden rows have a word. Counting within the filter would mean walking each word's postings before the search. The manual states it.
