# The steps of each upgrade, up to `dae61b6f`

This was the changelog until then. Each section lists what a program or an operator had to change for that build, newest first. Later builds have undone some of it, so
read [the changelog](../CHANGELOG.md) too. [The manual](../docs/operating/upgrading.md#from-older-builds) says how to move an older build's data today.

## Upgrading to `format-8`

Restart [one process at a time](../docs/operating/upgrading.md). You can roll back to `78f40ed8` until you run
`freshet features --enable format-8`. [Older builds](../docs/operating/upgrading.md#from-older-builds) need a full stop.

**Operators**

- Remove `--lease`. The alert `FreshetLeaseLost` is now `FreshetOftenUnready`, and `lease_ms` has left the status. Add
  `FreshetBucketUnreachable`, since nodes stay ready in an outage.
- Losing several machines at once can now [need `freshet fence`](../docs/operating/failures.md#what-recovers-by-itself),
  unless you give `--exclusive-name`, `--presume-dead-after` or `--sponsors 0`. Never fence a process that may only be
  cut off.
- Back up the key file, which alone says who new tenants are. A new key to existing namespaces needs `--shared` or
  `--tenant NAME`.
- Stop every process before you repoint the store's endpoint. Unset `AWS_CHECKSUM_ALGORITHM` if your store ignores
  checksums.
- On Google, turn soft delete off and give `--soft-delete-is-off`, or no purge is called done.
- If your newest backup has parts from before `format-7`, back up to a new place.

**Clients**

- Send `"offset": 0` or `"after": null` with a first page.
- A current SDK's change ends with a GET, which proxies must pass on. A client of your own that sends both
  `Prefer: respond-async` and `X-Stainless-Retry-Count` must fetch the reply's `Location`.
- From older SDKs and plain HTTP, [send an `Idempotency-Key`](../docs/api/resends.md). That page says when a 424 or a 503
  calls for a new one.

### Added

- [`freshet serve`](../docs/start/serving.md), a whole database in one process, which
  [a wheel](../docs/start/installing.md#from-python) starts from Python.
- [Embedding and reranking](../docs/api/models.md), [sparse vectors and multi-vectors](../docs/api/sparse-and-multi.md), and
  tokenizers for Chinese, Japanese and Korean.
- [Nested JSON](../docs/api/json.md), ids of 512 bytes, and
  [subqueries and conditions on whole writes](../docs/api/documents.md).
- [Facets, near-copies, "more like these" and profiles](../docs/api/results.md), `cluster_share`, `among`, and
  [polling for changes](../docs/api/whats-new.md).
- [Tenants](../docs/operating/access.md) with names of their own, and [tokens](../docs/api/tokens.md) that carry a filter.
- [Bulk loads](../docs/tools.md#bulk-loads), [continuous backups](../docs/operating/backups.md#following), an autoscaler, and
  a console page for each namespace.
- Cached queries [go on while the bucket is down](../docs/operating/failures.md#a-bucket-that-is-slow-or-gone). Throttling
  no longer keeps a cluster down, and a slow node hands its namespaces over.

### Faster

- A write takes one round trip to the bucket instead of two.
  [Two faults of a store](../docs/guarantees.md#when-an-assumption-is-broken) can now go unreported.
- By default a cached query no longer waits for the bucket. A first request to an idle namespace takes two round trips.
- Vector search takes a tenth to a half less CPU, and indexing a quarter to two fifths less. Imports run twice as fast.
  Filtered queries beside a large backlog have a lower p99.
- Followers pass large writes on, so a namespace that ingests quickly can have more replicas. Queries avoid a replica
  whose disk is busy.

### Changed

- A fraction widens an `int`, unless the write declares `int`. Imports keep objects as `json`, unless you give
  `--flatten`.
- A repeated request no longer gets a 409. An `Idempotency-Key` gets its first answer for a day.
- Pages are exact, and take two to four times as long as plain `ANN`. `recall_target` now sets the effort: 0.99 is the
  earlier one.
- A write's filters cut times to milliseconds. An offset of 24 hours or more gets a 400, as does any `Transfer-Encoding`
  but `chunked`.
- Usage counts each write once, and leaves out deleted rows. `branching` is shown only to keys that reach the parent.
- A store that fails under a customer's key gives a 503, and only its refusal a 424.
- `bench bulk-load` is now `bench bulk-writes`.

## Upgrading to `format-7`

Restart [one process at a time](../docs/operating/upgrading.md). Once you are sure that you will not roll back, run
`freshet features --enable format-7`.

Text indexes are then rebuilt in the background. Until every node is upgraded, `start_copy_from` gets a 503. So can
a page by `offset` that several nodes answer, if its score weights an attribute by over 1, or adds two.

Each write takes one more round trip to the bucket, so that no loss of its entry goes unnoticed. On Google's store and R2,
one that closely follows another takes 1-2 s. Each opening of a namespace makes one listing, for which it waits in the two
hours after a full restart.

**Before you restart**

- Beside a key file, give the admin key as `FRESHET_ADMIN_KEY`. A server refuses to start on `FRESHET_API_KEY` alone.
- Give `--retention` and `--purge-within` a unit.
- Allow `audit/`, `digests/`, `prefixes/`, `restores/` and `kept-versions` in the cluster's bucket, and all folders of an archive, if a policy lists folders.
- Run each process under something that restarts it. It exits with 1 if a vital loop ends.

**Clients**

- A change with neither an `Idempotency-Key` nor a retry count gets a 409 if it repeats one of the last five minutes, and
  would undo what has happened since. Send a new key with each call. The SDKs need nothing.
- An `Idempotency-Key` stops repeats for a day. After five minutes they get a final 503. Use no key twice.
- For five minutes after receipts are lost, as when a damaged or revoked namespace is deleted, a change needs a new
  `Idempotency-Key` and `X-Stainless-Retry-Count: 0`. Through a proxy it must wait those out. A key needs that count for a
  day. The current SDKs need nothing.
- Through a proxy, a current SDK's changes of up to 1 KiB take a second request. Let it pass GETs of
  `/v1/namespaces/*/operations/*`.
- A keyed resend that may have been applied, to a namespace that is now absent, gets a final 503 and not a 404.
- After a 424, a repeat with no retry count gets a 409 if it writes what has changed since. So does, from five minutes
  later, a key that got its 424 on a resend or through a proxy. Use a new key.
- On Bun, Deno and in browsers, each change by the TypeScript SDK takes a second round trip. An SDK that is too old for
  that needs an `Idempotency-Key` there to write the same bytes back within five minutes. Upgrade it.
- For five minutes after the upgrade, so does any SDK on those runtimes, for bytes that an older node applied.
- A client that counts its retries but sends no `Prefer: respond-async`, such as the Python SDK 1.21, needs an
  `Idempotency-Key` to delete one name twice in five minutes. The Java SDK before 1.13 needs one for any repeat. Upgrade them.
- Behind a proxy, a refused change with neither header needs a key to be repeated after any other change.
- A change with parameters in its URL gets a 400. Remove any `default_query`.
- A query by `prefix` leaves legal holds out. Name them in `namespaces`. An existing hold is left out if it is a read-only
  branch that was never written or restored. Branch any other, and delete the original.
- A query across namespaces gives `last_included_writes`, by name, in place of `last_included_write_at`. Any query may
  lack its stamp during a failover.
- A copy with no key that could mean either of two namespaces of one name gets a 400. Send an `Idempotency-Key`.
- An `as_of` over five seconds ahead gets a 400, and a nearer one waits for its time. Leave it out to copy the present.
- A namespace's deletion waits for a purge's rewriting, and gets a 429 after 15 s. Under a retention, so may the first
  writes after an undeletion or a copy. Send it again.
- An unknown call about a namespace gets a 400, and not a 404.
- Under `remove_stopwords`, a write whose filter negates a prefix gets a 400. Give whole words, or write by id.
- A write whose filter orders against null gets a 400. Use `Eq` or `NotEq`.
- A write gets a 400 if its effect on a row depends on [what was cut from a time](../docs/api/filters.md#times). Cut times
  to milliseconds yourself to keep the old result.
- A write that would be left partial gets a 400 if it has a second filter, or `patch_rows`. Send each by itself.
- Fused queries may not compute different values under one name. Give each its own.
- A sum or a score that overflows a float gets a 400. Use lesser weights.
- A string with about 72,000 spaced capitals or more gets a 413. Split it.
- Under `legal`, a write gets a 400 if its effect depends on letters that may only be neighbours, as in `B. C sued`. Leave
  those rows out, or write them by id.
- A row that has a dropped vector gets a 400. Leave it out, or declare it again. One name can be a vector eight times.
- A leap second is stored as `59.999`.
- A branch cannot leave its source's encryption key. Copy the namespace.
- Listings, and queries across namespaces, wait for their key's share of a node, and may then get a 429.

**Keys and tenants**

- A key reaches another tenant's longer prefix only if its own entry lists that. Add it there.
- The prefix of a tenant that has left stays closed. To rename a tenant or hand a prefix over, give the new key
  `--inherits OLD_NAME`, once all nodes are upgraded. Keys that only read open it to nobody else.
- Run `freshet keys revoke` again for keys that an earlier build revoked, which gives their entries a checksum.
- A `--no-delete` key gets a 403 for a copy that would drop an attribute of its destination, or change its type.
- An outage of a customer's key service of over 30 s shuts its open namespaces too. After 15 s, a first write gets a 424.
- `freshet usage` bills no bytes for a resend that is answered from its receipt.
- Groups' keys and the values of `Min`, `Max` and `Distinct` are billed as returned bytes.
- A deletion, a copy or a change of a hold waits for its audit record. That goes to the bucket if the log is stuck, and
  the change gets a 503 if neither takes it.

**Backups**

- Upgrade every machine that backs up or restores. Older archives are read and added to, but an older build cannot read
  the new backups. Do not run both builds on one archive.
- A backup keeps a namespace that the cluster lacks without a record of its deletion, exits with 1, and removes nothing.
  Restore that namespace, or use `backups erase`. A damaged catalog also stops all removal: take a full backup, and
  delete that object.
- Back up all namespaces just before the upgrade, and again just after, with no `--prefix`. A deletion in between can
  [stop that name's backups](../docs/operating/backups.md). `--keep` removes nothing while damage or an outage hides whose a namespace is.
- After restoring into a new cluster, take one backup before you let clients in.
- A name, prefix or `--rekey` that matches nothing is an error. Take it out of your schedules.
- `restore` asks for `--at` if a later backup has outdated an unfinished restore. `--at` fails if the backup of that time
  has been removed, or a damaged catalog follows it: give a time that `backups list` shows.
- `restore` fails for a namespace that has changed since an earlier restore, such as a drill, or that was restored under
  another key. Delete it first, or use `--as`.
- Restoring a hold that is no branch needs `format-7`.
- Backups are dated by the cluster's store. `s3:/name` is refused, where it used to be a folder.
- Any `BACKUP_` credential replaces all of the cluster's for that provider. Give the whole set.

**Imports**

- In a CSV column of text, `""` is an empty string, unless the column's name and all its cells are quoted. Write null
  unquoted.
- A file separated by tabs or bars stops where its quotes can be read in two ways. Give `--quotes csv` or `--quotes text`.
- An import stops at a folder like `matter=12` above a plain one. Name that folder, or give `--drop-column matter`.
- A file that you name in a folder like `dt=2024-01-01` gains that attribute. Leave it out with `--drop-column dt`.
- `import --all` needs `--into-existing` for namespaces that exist.
- An export that was filtered or cut up is refused as unfinished. Remove `$export` from its first and last lines.
- An import of an empty JSON file or pipe exits with 1. Skip it in your script.
- Under `--namespace-column`, a new namespace takes the types that the others have. Import it by itself if it differs.
- A Parquet decimal of scale 0 becomes an `int` in a new attribute. Declare it `float` to keep the old type.
- An import also stops, and [says what to do](../docs/tools.md), at an unfinished export, a Delta table, a `.npy` file that
  would overwrite rows, an embedding that the first row lacks, durations in different units, and pandas' default JSON.
- A Parquet duration is refused for an attribute that exists. If the unit is the same, give its type in `--schema`.
- `import --all` does not use the progress of another export, or of an earlier build. Finish a move first.
- A CSV list such as `[1.10, 3.20]` or `[008.45]` must be declared, or named by `--vector-column`. So must a period of pandas, and under
  `--namespace-column` a new namespace's vector if the others have `f16`.
- A named index that pandas stored as a range becomes an attribute, named like `__index_level_0__` if a column has its name.
  Leave it out with `--drop-column`.
- An import stops at a JSON decimal that a float would round, and at a blank line in a CSV file of one column. Mend the file.
- Only upgraded nodes take the export of an emptied namespace.
- An earlier build cannot import new exports. After a rollback, use the new tool, which works with old nodes.

**Operating**

- `verify` exits with 1 if a kept past or a digest of resends lacks an object. After repairing a namespace by deletion, purge it too.
- `erase` purges every name under its prefix anew. Given a tenant's prefix, it and `backups erase` spare other tenants within that.
  They exit with 1 while they spare what two tenants could reach. Erase that prefix too, if it should go.
- Once a node has met a bucket with versioning or Azure's soft delete, no purge is done until you delete the object
  `kept-versions`. First turn those off, remove what they kept, and restart the nodes.
- `adopt` keeps on the features that an old roster lacks. If you have repaired a roster before, check `freshet features`.
- Under `--presume-dead-after`, a node with a quorum of sponsors on its own machine reads the roster for each query.
  Spread the processes over machines.
- A node takes at most half as many connections as it may open files. Raise that limit if it warns.
- Log lines that cannot be written are dropped, and counted in `freshet_log_lines_dropped_total`.

## Upgrading to `format-6`

Restart [one process at a time](../docs/operating/upgrading.md). Once you are sure that you will not roll back, run
`freshet features --enable format-6`. `freshet dev` turns every feature on by itself, so an older build cannot open its
folder afterwards.

You gain writes in one round trip, faster vector search, [undo and legal holds](../docs/api/undo.md),
[backups](../docs/operating/backups.md), [an audit log](../docs/operating/audit.md),
[customer-managed keys](../docs/operating/encryption.md), [queries across namespaces](../docs/api/across-namespaces.md), and
[namespaces that outgrow a node](../docs/operating/replicas.md#a-namespace-that-outgrows-a-node). Segments get the faster
search when they are next merged.

- Each log entry is stored twice, which doubles its PUTs. To limit
  [the bill](../docs/operating/sizing.md#the-bill-for-requests), a node with many busy namespaces groups their writes for
  up to 750 ms. Raise `--log-put-budget` if you prefer speed.
- Nodes keep [standby copies](../docs/operating/caches.md#standby-copies) in spare room on their drives. Full copies need
  2.25 times a node's data.
- A node with 8 GiB or more uses huge pages however small its `--cache-memory`, and so keeps a few hundred megabytes
  more. To keep a node small, set `--memory`.
- A deleted namespace stays in the bucket for 15 minutes, and any key that writes there can bring it back. Purge it
  before another tenant gets its prefix, or give nodes `--retention 0`.
- A GET of a deleted namespace's `/purge` gets a 200, and not a 404. To wait for its erasure, POST there, and wait for
  `purged_at`.
- Deletions and denials are logged to standard error as JSON, and nodes save their counts under `usage/` in the bucket.
- In a lasting [overload](../docs/operating/tenants.md#overload), a query's 429 can be final, so an SDK raises its error at
  once.
- An older build does not start on a key file that uses `freshet keys revoke`, `--expires`, `--no-delete` or
  `--access monitor`.
- `freshet import` stops at a `.tsv` whose header has another separator and no tab. If it has one column, give
  `--delimiter tab`.
- `POST /v2/query` gets a 503 until every process has been upgraded.

## Upgrading from `e61725e3`

These builds have `corrections-1`, and lack `format-5`. Enabling `format-6` turns that on first.

For operators:

- Run [`freshet doctor`](../docs/tools.md#doctor) first, since no process starts on a store that fails its checks.
- Upgrade nodes before indexers. Some text indexes are
  [rebuilt by themselves](../docs/operating/upgrading.md#from-older-builds), and keyword queries are slower
  meanwhile.
- The chart and the example configuration give nodes `--exclusive-name`, so that warm queries no longer wait for the
  bucket. Read [what recovers by itself](../docs/operating/failures.md#what-recovers-by-itself), or set
  `node.exclusiveName=false`.
- If a proxy allows only some paths, add `/v1/namespaces/{name}/operations/`, where the SDKs
  [finish some changes](../docs/api/resends.md).
- Between tenants, [the longest prefix decides](../docs/operating/access.md), so `acme-` no longer
  [finish some changes](../docs/api/resends.md).
- Between tenants, [the longest prefix decides](../docs/operating/access.md#the-shared-space), so `acme-` no longer
  reaches another tenant's `acme-labs-`. If it should, add that to its `prefixes` and delete its `checksum` line before
  you upgrade. `freshet key` makes such prefixes only with `--allow-overlap`.
- On a bucket with versioning, a purge ends in a 400, and not in `is_purging: false`.
- `freshet import` reads `True` and `['a']` in CSV as a truth value and an array, and
  [stops](../docs/tools.md#what-an-import-refuses) at a column that mixes numbers with text. Declare such columns as
  `string`. Leave `--metric` out for a file with no vector.
- `freshet bench` gives its nodes no lease, unless you add `--node-flags "--lease 1s"`.

For applications, a request that would lose part of itself is now refused, or done as it was meant:

| Request | Now | What to do |
|---|---|---|
| A `schema` with no rows, to a missing namespace | Creates it. Before `format-5`, gets a 400 unless it declares `id` and any vector | |
| An empty array in a new attribute | Is kept. Before `format-5`, gets a 400 | Declare its type |
| An integer that a `float` would round | 400 | Write it as a float |
| `upsert_condition` beside only `patch_rows`, and [the like](../docs/api/writing.md#conditions) | 400 | Use the right condition |
| A DELETE with a query string, or rows in its body | 400 | Leave those out |
| A `Fuzzy` text under every `min_query_chars`, in a write or under `Not` | 400 | Add an entry with a `distance` of 0 |
| A token filter with a word over `max_token_length` | 400 | Raise that option |
| Under `Not`, a token filter with no tokens | 400 | Use `NotGlob` |
| `"full_text_search": true` on an attribute that has options | Keeps them | Send `{}` to reset them |

The [`legal` tokenizer](../docs/api/keywords.md#the-legal-tokenizer) finds more, in legal holds too, so **check any filter
that you delete by**. `U.S.` now finds `U. S. C.`, scores change slightly, and fewer periods end a sentence. Under
`stemming`, a prefix such as `terminat` now finds `termination`.

## Upgrading from `2dae3d4`

These builds lack `corrections-1`.

- **Stop every node and indexer first.** [This upgrade](../docs/operating/upgrading.md#from-older-builds)
  cannot be rolled back.
- A node has no lease unless you give it one, and `--lease` needs a unit: write `--lease 1s` for `--lease 1000`.
- A condition beside `delete_by_filter` or `patch_by_filter` gets a 400. Put it into the filter.
- A different request under a used `Idempotency-Key` gets a 422.
- `freshet import` stops where it would change a value. Give a CSV number such as `12.50` its type in `--schema`, and
  pass `--lossy` to cut Parquet's microseconds.
- A node needs at least 200 MiB, and every request but a write is limited to 16 MiB.
- A copy of the bucket must take the whole prefix, which now has `floors/`, `names/` and `roster-floor` too.
- In `freshet_recall_audits_total`, the outcomes `as_expected` and `surprise` are now `measured`.

## Upgrading from `db8f05e`

These builds wrote the first format.

- [Export each namespace, and import it](../docs/operating/upgrading.md#from-older-builds) into a new cluster, which
  needs `--create-cluster`.
- A key to every namespace needs `freshet key --all-namespaces`, and a node without keys `--allow-keyless`.
- `--memory` replaces `--body-memory` and `--node-backlog-limit`. `--shed-above` is gone.
- Deleted rows are purged within a day, unless you set `--purge-within`.
