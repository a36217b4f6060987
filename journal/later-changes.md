# What changed from `e61725e3` to `78d26876`

[Another page](earlier-upgrades.md) has the steps of each upgrade. These are the other changes that a user could notice.

## Added

- [Standby copies](../docs/operating/caches.md#standby-copies): the node that would take a namespace over keeps it in
  spare room on its drive. Full copies need a drive of 2.25 times a node's data.
- Queries prefer a replica in their own [zone](../docs/operating/replicas.md#zones), and
  `freshet_cross_zone_bytes_total` counts what crosses.
- Keys take turns at a full port and at the link to the bucket, and each is assured a share of the caches.
- A spike gets followers within a second, and a namespace that could not do without one of its replicas gets a spare.
- [Customer-managed keys](../docs/operating/encryption.md), tried only on the emulator. A revoked one gives a 424.
- `glob`, `regex` and `fuzzy` build [an index of trigrams](../docs/api/filters.md#patterns). Filters that still read
  rows try the best-ranked first.
- [`freshet erase`](../docs/tools.md#erase), and `deleted_at` and `purged_at` in the replies of `/purge`.
- [The list call](../docs/api/namespaces.md) takes `include=usage` for sizes, and `limit` for pages of 20,000. Once
  `format-6` is on, deleted names no longer slow it. A creation takes two more PUTs.
- A node keeps an eighth of `--max-open-namespaces` free if it can, so that steady openings no longer pass that limit.
- [An audit log](../docs/operating/audit.md), `--slow-query` and `freshet usage`. By default, deletions, changes of
  holds and denials go to standard error as lines of JSON, and nodes save their counts under `usage/` in the bucket. A
  query's reply says where its time went.
- A namespace that outgrows one node is
  [spread over others](../docs/operating/replicas.md#a-namespace-that-outgrows-a-node) by itself. `freshet status` and
  the console show where its parts are.
- [Online, incremental backups](../docs/operating/backups.md): `freshet backup`, `restore`, `backups list`,
  `backups erase` and `verify --backup`.
- A long search of a warm namespace uses its node's idle cores, one segment on each. It gives them up as soon as other
  queries need them.
- A node with many busy namespaces [groups their small writes](../docs/operating/sizing.md#the-bill-for-requests) for up
  to 750 ms, which can cut the bill for requests to a sixth. `--log-put-budget` says from when.
- [Bulk loads](../docs/operating/sizing.md#bulk-loads) are faster and rewrite less, and a higher `--backlog-limit` now
  lets more indexers help one namespace.
- A node with many lightly written namespaces indexes them less often, which halves the PUTs of the headline benchmark.
  Queries see those writes at once, as before.
- [`freshet keys list` and `revoke`](../docs/operating/access.md#listing-and-revoking), and `--expires`, `--no-delete`
  and `--access monitor` for `freshet key`. An older build does not start on a key file that has these.
- A renewed TLS certificate is used without a restart, and every metric has its `# HELP`.
- Once `format-6` is on, each log entry is stored under
  [two keys](../crates/bucket/README.md#two-keys-for-each-slot). A write on a node with sponsors then takes one
  round trip to the bucket, where it took two to four, and the loss of any one object of a log costs nothing. The log
  makes twice the PUTs, and a takeover takes one more round trip.
- Idle namespaces answer sooner. A hybrid query takes three round trips to the bucket, and two on the node that released
  the namespace, where a single query also writes nothing. Once `format-6` is on, a creation takes three.
- [`POST /v2/query`](../docs/api/across-namespaces.md) searches up to 1,000 namespaces as if they were one, with keyword
  scores to match. During an upgrade it gets a 503 until every process has been restarted.
- [Undo](../docs/api/undo.md): `undelete`, `--retention`, copies and branches `as_of` a time, and a legal hold in one
  call. The SDKs' `start_copy_from` works.
- `--exclusive-name`, `--presume-dead-after` and `--sponsors` give a node
  [sponsors](../docs/operating/failures.md#sponsors), so that a warm query neither waits for the bucket nor trusts a
  clock. [`freshet fence`](../docs/tools.md#fence), `freshet status`, the console and the alert `FreshetNodeUnfenced`
  deal with a node that is lost together with them.
- Searches of vectors with over 384 dimensions read half as many rows from the cache disk, and make a third of the
  requests to the bucket, in segments that are built once `format-6` is on. Those grow by 2%.
- A node that is short of memory keeps every namespace's compressed vectors before any other part of an index, and scans
  those on disk for much less CPU.
- Vector searches of large namespaces take about half the CPU, in segments that are built once `format-6` is on. Their
  indexes grow by 32 or 64 bytes a row. Segments that `49a829ce` built lose that gain until they are next merged, since
  with it an answer could depend on what was cached. Every search reads fewer full vectors.
- `after`, [a cursor](../docs/api/queries.md#paging) for `ANN` and `kNN`. Its pages repeat no row, even if others are
  written or merged between them.
- `order_by`, which the newest SDKs send for `rank_by`.
- The aggregates `Avg`, `ApproxPercentile`, `Distinct` and `CountDistinct`, and labels for the attributes of `group_by`.
- [Expressions](../docs/api/queries.md#expressions) in aggregates and groups: arithmetic, `Cast`, `DateTrunc` and
  `DatePart`.
- `limit.per` under [fusion](../docs/api/keywords.md#fusion), for one hybrid hit from each document, and `max_chars` for
  highlights.
- A vector can be [dropped](../docs/api/writing.md#the-schema) once `format-6` is on, so that a change of embedding
  model can end.
- `$add` and `$remove` in [patches of arrays](../docs/api/writing.md). One bare vector may stand for a column of one,
  and a client's `X-Request-Id` is echoed and logged.
- [A page of recipes](../docs/start/recipes.md). Patterns on a `filterable` attribute test each different value once,
  and `group_by` takes less memory.
- `groups_remaining` in a reply says that `group_by` has more groups than its limit.
- [`freshet import`](../docs/tools.md#import) takes several files, folders, gzip, other separators and JSON arrays, and
  has `--dry-run`, `--flatten`, `--null` and `--trim`.
- [`freshet export --to`, `import --all` and `import --namespace-column`](../docs/tools.md#many-namespaces) move many
  namespaces at once. An import keeps an empty array that has no type yet.
- The chart spreads pods over zones, gives each its `--zone`, and takes `podLabels`, `podAnnotations`, `extraVolumes`
  and `extraVolumeMounts`.

## Fixed

- On a slow or busy machine, searches of a million rows no longer run twice, and an indexer's large merges leave some
  cores idle. The p99 of a busy namespace fell several times.
- Deleting a name dozens of times no longer ends its retention early. Past about 1,024 deletions within one retention,
  the next gets a 429.
- A query is searched while its proof of freshness is on its way, and one with highlights no longer waits for two
  proofs.
- A few writes on each of many nodes no longer use up the store's limit on reads of the roster.
- A distance beyond the range of a 32-bit float is shown in 64 bits.
- Followers no longer flood the bucket when their owners are late, which turned an overload into a collapse. A node has
  [one budget of probes](../docs/operating/replicas.md#where-a-query-goes), and asks each owner one question for all its
  namespaces.
- Far beyond its capacity a cluster goes on answering what it can, and refuses the other queries quickly. Sound nodes
  are no longer evicted, and the SDKs' resends no longer
  [keep an overload going](../docs/operating/tenants.md#overload).
- A node whose network drops large packets, as with a wrong MTU, [gives way](../docs/operating/failures.md#sick-nodes).
- So does a process that alone fails some of its requests to the bucket, such as the large ones.
- The list call passes over deleted names up to 64 pages at a time. It and `freshet verify` leave out a stranger's
  object among the heads, such as `.DS_Store`.
- A proxy's page in place of an object no longer makes a sound namespace answer 500.
- A follower answers its node's first query while the owner is away.
- The `legal` tokenizer indexes every reading of spaced initials, possessives and fractions. It also finds words that
  hold invisible characters, are hyphenated at a line's end, or follow an elided article.
- Under `stemming`, a prefix such as `terminat` finds `termination`. With `ascii_folding`, a word is found without its
  accents in every language. Every tokenizer finds accents that are encoded apart from their letters.
- The Python and TypeScript SDKs can delete a name again, and repeat a write after a 429 or a lost reply, with no key. A
  transport's copy of their DELETE deletes nothing.
- A late attempt with no key or retry count is [dropped](../docs/api/resends.md) if its client has closed the
  connection and resent it.
- A `DELETE` whose body names rows gets a 400. It deleted the whole namespace.
- A stranger's object with a key such as `segments/2027-01` no longer stops a namespace's purging, or makes
  `freshet verify` report damage.
- `freshet import` finds a vector that is not named `vector` in JSON and CSV too.
- [Other stores](../docs/operating/stores.md): large segments are saved on MinIO, a failing request logs the store's
  error, folders' markers are ignored, an expired token stops a start, and writes under KMS are not read back.
