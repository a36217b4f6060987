# A page of results in one request, more like these, and a profile

## The problem, and how we knew

Someone built a legal search application from the manual. Its first page took four requests, on four snapshots: fusion refused aggregates, facets came only in order of key, and nothing could be counted by matter.
42 of its 57 first pages had a near-copy of a higher hit. Searching by marked hits gained more than any reranker (nDCG@10 from 0.545 to 0.641), but needed the vectors fetched first. And one slow query took three clusters to explain.

Each answer had to be the same on an owner, a follower, a spread namespace and across namespaces, and cost a plain query nothing. So each feature went to the one place that all of those share. Only one design of each was built, and the others lost by argument.

| Question | Chosen | What lost, and why |
|---|---|---|
| Facets beside fusion | Aggregates among the `queries` pass through | A `facets` field that follows the rankings. A vector ranking has no set of matches, so the client must say what is counted anyway |
| Groups by count | Keep every group, up to a million, and choose the best when the last part is merged. Only those get labels | Each part's top few, as Elasticsearch does: wrong whenever a group is second everywhere. Sorting the finished answer: it would label a million groups, on an async thread |
| `$namespace` | Each part gets the query with its name put in as a constant. The coordinator adds the name to the sort keys and groups of the hits | A real attribute: every filter, column and total would know of it. The coordinator alone can group, but cannot filter on `Or` of a name and an attribute. A body for each part: the parts on one node share one parsed request |
| `max_dist` | Cut the finished answer, which is in order | A bound inside the search saves time only where `top_k` is huge, and touches the hottest loop |
| Near-copies | Ask for more rows with their vectors, and thin the whole answer | Thinning in parts is wrong: a row that gave way to A returns if A gives way to another part's row. Asking again until the page is full needs a loop around the holders, which parse the client's text. So a short page says `candidates_exhausted` |
| `like` | The client's node reads the vectors with an ordinary query, and sends another, as for `Embed` | A stage like `$select`, on one snapshot. Across namespaces it needs a further round, a new message, and examples only from the searched namespaces. The price is three trips to the owner |
| Its weights | Question 1, marked rows 1, unlike -0.5, divided by their sum: the formula that was measured | A flat mean, in which ten marks drown the question. Weights for each example, which nobody has asked for |
| Profile | A search is lent a clock that takes laps. A part's steps travel in its partial answer, and add up | Counters that are always on. A sink in the request's account, which a holder's reply would have had to carry too |
| A profile under a token | Refused | Leaving out the counts. Which steps there are still tells whether a namespace is empty, large or spread |

## Timings

One node and its indexer on three busy cores, a development build, 128 dimensions, warm. These are medians of 25 in milliseconds at a Python client, with the cases in turn. The worst runs took up to ten times as long, as did those of the plain queries.

| | 2,000 rows | 300,000 rows |
|---|--:|--:|
| `ANN`, top 10 | 1.1 | 1.5 |
| with `max_dist`; with `profile` | 1.1; 1.1 | 1.4; 1.2 |
| with `distinct`: 10 rows; 1,000 | 1.5; 48 | 1.9; 127 |
| `like` three rows, `unlike` two | 2.7 | 2.6 |
| Hybrid | 1.7 | 2.6 |
| with a total and a facet | 1.8 | 9.5 |
| and `per` and `distinct` | 2.4 | 11.0 |
| 200 groups: by key; by count | 1.0; 1.2 | 3.4; 3.4 |
| A group for each ten rows: by key; by count | 0.9; 1.0 | 13; 56 |
| Across one namespace: `ANN`; filtered by `$namespace`; counted by it | 1.6; 1.8; 1.5 | 1.3; 1.4; 0.9 |

The counted costs of the plain paths did not move. The profile's first use explained the 9.5 ms: nearly all of it is the facet, which reads each of 7,500 matching rows because that is forecast to be cheaper than its column. The whole column takes 3 ms, so that forecast is the next thing to mend.

## What went wrong

- A test of `$namespace` is bound against a schema of one attribute. A schema hides names that begin with `$`, so at first every such filter was refused.
- In a fusion, the keyword query would bring a marked row straight back. So beside `rerank_by` all the queries leave the examples out.
- The vectors for `distinct` are computed attributes, which a fusion shares among its queries. Only scores and distances are shared now.

## Checks, and what is left

`test_pages.py` and `test_examples.py` compare each option with brute force in Python, in five settings that include tokens. `scenarios/pages.rs` does so on holders, on followers whose owner is paused, and beside models. The seeds order groups, collapse and profile under faults, but have no `like`, which is two reads.

- Candidates get their highlights before they are thinned.
- `$namespace` is refused in a query to one namespace, and so is a token whose filter has it.
- A profile leaves out the fusion, and the subqueries of a query across namespaces. Beside a model it numbers the aggregates last.
