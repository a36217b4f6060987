# Trying to break tokens' scores and outlines

A model that wrote none of the code used the changes on real processes, in an unoptimised build, for a quarter of an hour. It killed and paused nodes, and revoked keys. It injected no other fault of the bucket.

## Finds

| Find | Cause | Outcome |
|---|---|---|
| **A deletion got a 424 just after a revocation,** if an unindexed write's answer listed ids. With an idempotency key, so did all 18 resends | By the code, a namespace that is still open stores those answers under the revoked key. The stories delete only 70 s after they revoke | Fixed. The deletion then keeps only the receipts' outlines. Its test failed without that |
| After such a deletion, a resend that names the revoked key gets a 424, and not its first answer | The key is tried before the receipts are read | The manual says so. It is safe, and gets that answer once the key is back |
| A key that may delete was told that it may not, at a replacement's commit | Another key's 403 had become the answer of that idempotency key. A plain delete's does not | Fixed. That refusal leaves no receipt |
| **The LlamaIndex store's `<` and `<=` return nodes that lack the attribute,** which LlamaIndex's own store does not | A null is the least value | Fixed |
| That store cannot filter on metadata named `id`, gets a 400 for metadata that no node has yet, and raises a `KeyError` for three operators. Its command fails without `TURBOPUFFER_API_KEY`, which it does not name | | Fixed. Those operators now say that they are not implemented |
| A path of the type `int` or `uint` is null where a `json` value has `-0` | An attribute takes that for 0, and a path does not | Fixed |
| `freshet embed` calls a namespace replaced that was only deleted. After a real replacement it embeds the new rows, and only then fails | It checks once, as it ends | Fixed. It checks before each page again, and names both causes |

The first showed in one run, and then not in 18 more. It needs both an answer with ids and a node that has not yet noticed the revocation.
The tester's scripts showed each of the others before its fix. The repository's tests for those were not run without it.

## What held

- In 3,444 random requests, a token got the rows, scores, highlights and counts of a namespace that held only its rows, or like that one a 400. So did `among`, in those with no subquery.
  They ran on one namespace and across three, pinned and spread, with fusion, offsets and reranking, and between patches, deletes, copies, purges and changes of tokenizer. A quarter ran under 10 kills and pauses.
- No example of `like` told a hidden row from a missing one.
- None of 2,239 objects outside a customer's key held an id or a value, and 1,821 of them were outlines. No outline outlasted its entry's collection, after takeovers, deletions, copies, purges or a revocation. `freshet verify` passed.
- Under two kills and a pause, `changed_since` missed none of 359 changes.
- With `--grace 2s`, a following backup reported no failure beside busy namespaces, and its lag was at most 30 s. After 159 objects were deleted from its archive, its audit made the latest backup sound again.
- `import --replace` from a pipe succeeded after 16 kinds of history, and undid no write that came while it waited.
- An admin key listed a tenant's copies in pages, a key that may not delete committed no replacement, and a fusion's profile had its collapse.
