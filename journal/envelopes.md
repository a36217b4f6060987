# A query's envelope

## The problem, and how we knew

A token's filter was [joined to the query's JSON](filter-tokens.md), on the node that has the client. That node had no
schema and had applied no limit, so it guessed what the parser and the binder would do. Testers found each guess:

- The filter was copied into 150,000 subqueries that the parser would have refused: 2,157 MiB for a body of 4.7 MB.
- `unknown_attributes` held for the token's filter too, so it had to be forbidden.
- The token's subqueries counted against the holder's limit, once for each query.
- Whether words were scored was decided by searching the text for `BM25` and for escapes.

Reranking guessed in the same way what a query returns, and `Embed` which vector each namespace has.

## The design

The filter, the name that `$namespace` has in it, whether holds are missing, and the attribute to rerank are an
`Envelope`. The parser puts it beside the queries, and `Binder::confine` joins the filter to each query, each subquery and
each `BM25`. It is bound once, by a binder of its own. At most 64 copies of a filter of 5,000 bytes are made.

| How it travels | Verdict |
|---|---|
| A field of the forwarded request | An older node skips an unknown field, and would show every row. The packed form, a part's step and a holder's call would each need it too |
| A new kind of message | An older node refuses it, but there are still three paths to remember |
| **Around the body: `{"$envelope":…,"$query":…}`** | Chosen. Every path already passes the body, and all parse it with one function. An older parser refuses the unknown field |

The text is cut where the envelope's JSON ends, and the rest is parsed alone. So a body such as `{},"$envelope":{}` is only
a bad body. A key's client could send an envelope of its own, which can only narrow what it sees.

### During an upgrade

| Option | Verdict |
|---|---|
| Always send the envelope | Every token fails until its namespace's node is upgraded |
| Keep the old walk for that time | Sound once the parser has counted the subqueries, but it keeps the code that was to go, where few tests would reach it |
| **Send the filter as `among` where that means the same** | Chosen. The earlier release knows `among`, which holds for every query and every score. The parsed query shows whether it has a subquery or `unknown_attributes`. If it has, the envelope goes, and an older node's refusal becomes a 503 |

With one node of each release, nine forms of query with two tokens and a key got the same answers through either, in each of eight
namespaces and across them. The exception was a token's own subquery in an older node's namespace, which got that 503.

### What did not move into it

The plan was to carry the vectors of `Embed` and `like` in the envelope too. But those queries must work beside an older
node, so the present form had to stay, and a second would only have doubled it. They still replace a whole field of the
query. What they guessed has moved instead: the binder resolves a text to its namespace's own vector, and checks the model.

## Subqueries of hidden rows

A token for chunks, `doc In (select of where readers …)`, hides the lists that it reads. A holder's
`doc NotIn (select of where sealed)` then found no list, and left nothing out.

| Option | Verdict |
|---|---|
| Let subqueries see all rows | A holder reads any hidden value, one test at a time |
| Let them see the rows that the token's subqueries read | The same for the lists, with their other readers |
| Refuse if a hidden row would change the answer | The refusal is that test |
| Refuse every negated subquery | Sound, but "no later version of this that I can see" is ordinary use, and worked |
| Refuse if no visible row has the selected attribute | Tells nothing, but refuses a reader who has no rows yet, and takes another search |
| **Refuse one that compares the same two attributes as the token's, unless the token admits the lists** | Chosen. It depends on the two filters alone, and is the case in which the token itself shows that those rows matter and are hidden |

## Cost

A key's query pays one comparison of a prefix, and about 90 more allocated bytes of some 27,000 by the counted costs. A token's is no longer taken apart and written again at the first node. Its
filter is parsed once, where it was parsed once for each query and subquery. Neither was timed.
