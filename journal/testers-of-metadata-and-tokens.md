# New features, tried together

A model tested tokens, subqueries, `json`, widening and embedding on three real nodes, as the manual describes them, with a
mock model server. No write was lost. Two faults let a token show rows that its filter was meant to hide.

## What broke

| | To see it | Cause | Smallest fix |
|---|---|---|---|
| 1. Leak | One namespace has the flat attribute `m.sealed`. Another has `{"m": {"sealed": true}}`, and no such path. Across both, `["m.sealed", "NotEq", true]` returns the sealed row, with a token too. Alone, the second gives a 400 | `JointSchema` notes no clash, so the flat attribute is null there | Note a clash of type when a member has an enclosing `json` for a flat name that it lacks |
| 2. Leak | A token's filter has a `Not` form on a misspelt or absent attribute. Queries get a 400, until the holder adds `"unknown_attributes": "null"` and gets every row | `with_filter` joins the token's filter to the query, whose option then covers both | Let the token's maker choose that option |
| 3. Wrong answer | Across namespaces, name in `include_attributes` a path that only some declare. The others' rows lack it, and a rerank by it puts them last. Filters, sorts and groups are right | `fanout/merging.rs` renumbers a row by its own schema, which lacks the path | Use the extended schema that the part ran under |
| 4. Lost digits | A `json` value that is a bare `0.1234567890123456789012` returns as `0.12345678901234568` | `Literal::to_json` gets it as a float | Keep its text, or state the exception |
| 5. Inexact import | Export a row that has a text and a null embedded vector. The import embeds it. An export with `embed` cannot be imported where the model is not named | `Supplied::fill` treats null as absent | State both, or declare `embed` after the rows |
| 6. Mixed models | Set `"embed": null`, and run `freshet embed` with another model into the same vector. It succeeds, and old rows keep the old model's vectors | The vector forgets its model | Remember the model, or warn in the manual |

The first three are fixed, and the others are stated as [limits](bugs/README.md). Two refusals may surprise:

- A token's subqueries count towards the limit of 32 once for each query and each subquery, though they are equal. A token
  with one is refused 11 queries that have one each.
- Once one namespace's `int` has widened, queries that read it across that and unwidened ones get a 400.

## What held

- About 1,750 random steps matched an independent oracle. They mixed conditions, subqueries, writes by filter, resends,
  paths, widening and long ids, in spread and in pinned namespaces. Each step checked sorts, sums, groups, BM25 scores, `kNN`
  and `cluster_share`, over half of them through a token, and some checked fusion. Branches, `as_of`, undeletion, purges
  and exports came in between. About 1,050 steps ran in two streams while nodes were killed five times.
- 96 namespaces gave the same answers after all nodes were killed, and after a backup and restore.
- Tokens were refused at other endpoints, after expiry and after revocation, and kept to their tenant. Hidden rows caused
  no error of division or overflow.
- Racing versions, racing first writes, a widening beside 2^53 + 1, and `freshet embed` beside writers all ended rightly.
- A model's NaN, wrong lengths, missing or repeated indexes, errors and silence gave the documented refusals.

Not tried: a cluster with `format-8` off, and the bucket's bytes after a purge.
