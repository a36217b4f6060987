# What changed up to `e61725e3`

The changelog listed every correction of a version that was never released, and so hid the few steps that an upgrade needs. This is that list, as it stood at `e61725e3`.

## Corrections

These change what builds up to `2dae3d4` did. The journal has each bug's cause, test and cost.

- Copies, sweeps and jobs for indexers go around a cut link. Peers have a new message for that.
- After a pause, queries wait up to two seconds for peers to vouch for the store.
- A member that one witness reaches is not evicted because it refuses another.
- Indexers evict a node that they cannot reach only if another node agrees.
- Of two nodes that cannot reach each other, one is evicted even if an indexer reaches both.
- The asynchronous Python SDK needs an `Idempotency-Key` to delete one name twice in five minutes, since its transport can send one deletion twice.
- `ANN` scores every matching row, so its recall no longer depends on earlier queries, the caches or the load. Its cost now grows in proportion to those rows. Audits measure against the stored vectors, and what they learn is not stored.
- Vectors are rotated in a new way. Older segments whose length is over 1.5 times a power of two, such as 896 or 1,920, are searched exactly until they are rewritten, which starts when their namespace is opened.
- A search whose estimates prove to have been too hopeful scores its rows a second time. It used to miss rows among near copies, or among very many that are almost equally far.
- Pages of one `ANN` ranking neither repeat nor skip a row, whatever is cached, though a row may be nearer than one of the page before. For that, segments no longer have signs or corrections, and warm searches cost more.
- No reply shows a creation, a deletion, a copy or a change of settings until the namespace's floor has it, so such replies get a 503 while that cannot be saved. Heads and floors have new optional fields.
- An owner lists its namespace once, in the background, before it deletes anything that it inherited.
- An entry in a slot that a head's claim had sealed rules that head out.
- A deletion notes its cluster and its process's pulse in a new optional field of the head. A claim restores a lost object under `names/`. `freshet verify` reports a roster from before an adoption. An object that cannot be deleted keeps no others.
- A proxy's blank page is no longer taken for an empty object. On S3 and Google, a read of an empty object is confirmed by a listing.
- On Azure and Google, many objects are deleted one batch at a time, so that a large deletion no longer times out.
- A deletion first reads the last entry of each unindexed epoch, and notes in a new optional field of the head if one is another cluster's. `freshet verify` says `sound, but unguarded` of a namespace that has lost its floor or its object under `names/`.
- A deleted source is kept for its unfinished copies for at most half an hour, and `freshet verify` reads what is kept.
- Every `ANN` search makes the effort that a `recall_target` of 0.99 used to get, and audits no longer change it, so they cannot make pages overlap. It reads more full vectors. Targets are accepted as before, and an attribute's sets the threshold of the new alert `FreshetRecallUnderTarget`, on the gauge `freshet_recall_margin`. The outcomes `as_expected` and `surprise` of `freshet_recall_audits_total` are now one, `measured`.
- A cold search that measures very many rows reads them in stored order, and in windows of at most 96 MiB.
- A query that is still advancing after 12 s is waited for, for up to five minutes. Peers have a new message for that.
- A page of `ANN` with an `offset` has the nearest rows that earlier pages did not, so one may be nearer than a row of the page before.
- A node keeps the segments that its running queries read for up to 225 s past `--grace`, and less under a short `--purge-within`. A query that loses them even so, or whose node stops in good order, begins again.
- Reads that are under way when the bucket falls silent get their 503 after 3 s, like new ones.
- A node that has too little memory for a namespace passes it to a larger node, and declines to be handed a backlog that it cannot hold. Peers have a new message for that, and a witness's note has two new optional fields.
- A query that has waited 2 s for its turn at the bucket gets a 429. While that overload lasts, those that would wait as long get it at once.
- When its link to the bucket narrows, a process cuts off most of its reads of segments and repeats them in turn, so that it can read the roster. While their bytes arrive, it is evicted only after 8 s more without the roster.
- A busy node declines to be a standby while 64 MiB of its followers are warming.
- Purges go ahead of other merges and of other visits by sweeps. Sweeps have at least eight places beyond `--max-open-namespaces`.
- A deleted row's id is purged with the row, and so is whatever a late PUT leaves. One node now lists all namespaces every half hour.
- On Azure, sweeps discard the parts of unfinished uploads, and listings include uncommitted blobs.
- `delete_condition` beside `delete_by_filter` gets a 400, as does `patch_condition` beside `patch_by_filter`, and beside either any condition with no rows to govern. The filter used to ignore them.
- An indexer's large builds no longer wait for idle cores. That costs queries some latency where a node shares its machine.
- Only processes that really stop get a namespace set aside, even one that is deadly from its first write. Its first pause is under a minute, and only a process that has lived through a pause tries it again. A lost job waits for over 20 s only if indexers die with it and live without it, however many such jobs there are. It is sent only once some indexer has lived as long as its pause, or five minutes.
- `freshet adopt --force` replaces a roster that is lost, damaged or old. Each process makes one small PUT a second, under `roster-pulses/`, and stops if its endpoint comes to lead to a copy of the bucket.
- In a glob, `?` and classes match characters and not bytes, and an alternative may be empty. `IGlob` ignores the case of every letter.
- A dropped word stands for one word at the ends of a phrase too. Highlights mark a phrase only where it matches, and with `same` only in the sentences or paragraphs that do. A write whose filter or condition would lose a stop word gets a 400.
- **Upgrading from `2dae3d4` or earlier takes one full stop**, and cannot be rolled back. All that it stored stays readable.
- An owner that has been unable to read the roster for two seconds acknowledges no write until it can, in case the bucket has lost its successor's seal.
- Deleting a namespace that is damaged or set aside first lists and reads its unindexed log, so that a resend cannot create it again. If that fails it gets a 503, for at most five minutes. A head counts those in a new optional field, `unloaded`.
- If a deletion cannot keep every receipt, then for up to five minutes a resend that matches none is told that its outcome is unknown. If they did not fit its node, so is a change with a key, unless it has `X-Stainless-Retry-Count: 0`, which the SDKs and `freshet import` send.
- Lifting `read_only` from a namespace that is damaged or set aside gets a 500 which says that it has taken effect, where it got a 503.
- A copy leaves its destination the pinning and the time to purge that it had.
- A new object, `roster-retired`, records the pulses that were deleted as dead. Earlier builds ignore it.
- The roster has a floor, `roster-floor`, which a node reads beside it while requests wait. A cluster whose roster is older than that refuses requests, and no process starts on it, until `freshet adopt --force` is run. Each change of the roster needs a read of it, which can make a failover one round trip longer.
- The resend of a keyed update of a schema, of settings or of purging gets its first reply, even after a deletion. That reply is kept in a receipt, and counts against the backlog if it is over 1 KiB.
- Receipts of `2dae3d4` that are found in another namespace are damage. So are its log entries, once the namespace has been opened: a head records their checksums, as `old_entries`.
- After a pause, an outage or the loss of `roster-floor`, an owner reads its head before it answers, in case an old roster was put back. The floor has a new field, `origin`.
- If every object under `roster-pulses/` is gone, the cluster refuses until one process is restarted, since the store may be a copy. Members have a new message for that.
- **A write takes two or three round trips to the bucket, where it took one,** with or without a lease. After its entry is stored, the owner raises the floor and reads the roster and its pulse. So no write is acknowledged through a lost seal or on an old copy of the bucket, and the loss of its entry is noticed. Changes of the head wait for the same, and a change that finds itself made already waits for the floor and the pulse.
- A head or a log entry that is lost, out of date or another namespace's gives errors, and nothing is deleted until it is repaired. Each namespace has one more object for that, under `floors/`, which backups must include.
- So does an entry or a head from another cluster, or from a restored copy of this one. Each name also has a tiny object under `names/`, which shows the loss of both its head and its floor. The pulses of crashed processes are deleted.
- `freshet verify` also checks the roster, and finds namespaces whose head is missing. The list of namespaces includes those whose head is damaged.
- A query is charged for its filters' sets of rows, and for the blocks that it pins beyond its turn. On a small node, a large cold one can so get a 429 or a 413.
- A node of under 200 MiB refuses to start. One of under 1 GiB has smaller pools, and one of under 2 GiB searches cold data through smaller windows. Every node is short of memory sooner, since its program and its cache's room now count.
- Turns to pin blocks and to look up ids are shared among keys. A partial write by filter does no more rows than fit its key's memory.
- Every request but a write is limited to 16 MiB. A very long string, and a highlight's copy of the score, are charged for more memory. So are long shortlists, and orders over many segments. A key with a small backlog can write though a few others have overfilled the pool.
- A node of under about 6 GiB has fewer reads of segments under way at the bucket. While its memory is tight, a query is charged for all that it pins beyond 2 MiB.
- A job is planned again, and not sent, if it is too large for an indexer that has joined since it was planned.
- A commit or an opening reads uncached ids a window at a time, and large ones take turns. The nodes of `freshet dev` divide the machine's memory among them.
- A score that reads an attribute is ranked and returned as a 64-bit float. Numbers of 2^53 or more are ranked by all their digits. A `Decay` is 0 if any attribute under it is null.
- A score stops at the greatest float, and no longer at 1e300.
- Headers of over 64 KiB are refused even if they arrive at once, and `Accept-Encoding: *` allows gzip.
- A fusion's sums are ranked and returned as 64-bit floats. Its `rank_constant` may be at most a billion, and its `weights` from 1e-300 to 1e300.
- The `legal` tokenizer joins more spellings of initials, such as `U. S. C §`, `the N. Y courts` and `V. A.`, but not those of `Schedule D. C shall pay`. Its indexes, those of `f357e41` too, are rebuilt by themselves after the upgrade, and while over 100,000 rows lack theirs, a search of that text gets a 409. The rebuild ends only once both the owner and the indexers have been upgraded. A text to search for that has such initials is charged for its other readings, so a filter with very many can get a 413.
- Under `legal`, a token filter finds the text that its words were copied from, also where it begins or ends at a letter that was joined by a guess. `legal` indexes have version 5 and an optional field for that, and those of `384653b0` are rebuilt too.
- Under `legal`, initials beside a single quotation mark are one word, as in `‘U.S. citizen’`, and the `v.` of `U. S. v. Nixon` stays apart. `42 U. S. C. §` may wrap between its initials. `legal` indexes now have version 6, and those of `ae91e24a` are rebuilt too.
- Under `legal`, a sentence can end with `tenant's.`, `wasn't.`, `AT&T.` or `10-K.`, and no longer ends with `É.`. That changes highlights and `ContainsNear` by sentence.
- `ascii_folding` reaches accents that are characters of their own, and comes before `stemming` in English, German and Dutch. Indexes with that option are rebuilt by themselves, as `legal` ones are.
- Unless case matters, a word that ends with a sigma is one token in capitals and in small letters, in filters and in scores. No index changes. A token to search for that joins over six such words gets a 400.
- Weights and constants count in full in any score, and no longer stop at 1e200.
- A `Sum` of floats is exact until it is rounded for the reply, so indexing does not change it.
- A query of a fusion may not compute a name that another returns as an attribute.
- `top_k` cuts a fusion as `limit` does. A schema may name 1,024 attributes and eight vectors at once. A number of over 10,000 characters is refused.
- A node without a lease reads a peer's clock before it passes a change on, which takes one more call between peers. A change that reaches any node before it has joined gets a 503, and is no longer held.
- A node without a lease passes on no answer that rests on another node's, and the status shows each member's. While such a node is out of the roster, it refuses changes with a 503.
- **`--lease 0` is now the default,** so no answer depends on a clock that keeps running, and each query waits for a round trip to the bucket. For the old speed, set `--lease 1s`. A lease needs a unit, and can be changed by a rolling restart. `FreshetQueriesSlow` fires at 500 ms.
- A copy is finished by its resend although its source has been deleted, with or without an `Idempotency-Key`, and whichever nodes have failed. For that the source's head records it, and a source can have 1,024 unfinished copies. Copying a namespace onto itself gets a 400.
- A resend that has a retry count is no longer hedged. In the key file, a stray header above an entry's limits spoils that entry.
- Every write to the bucket carries its MD5, and is read back unless the store's reply names a digest of it. `freshet doctor` tests that the store checks digests.
- A mistake of syntax in the key file costs its own entry, and no longer keeps the last keys in force. A key file that stays unreadable admits none of its keys.
- `--max-connections` is by default 2,048 for each GiB of `--memory`, up to the 16,384 that it was. At most three quarters of that default may be without a key. A full port also closes connections that stay in a handshake.
- A full port makes room by answering with `Connection: close`. It closes silent connections after 3 s, where it was one, unless strangers flood it.
- Rows that tie for a search's last place, the ids that a write's filter selects, requests of over 8 KiB and crowds of forwarded ones now count towards a key's memory.
- A change of a schema of over 4 KiB counts against the backlog with the size of the whole schema.
- One write may add at most 1 GiB to the backlog, whatever `--backlog-limit` is. One of over 4 GiB used to be acknowledged and lost.
- A pattern that ignores case is refused if its classes span over 35,651,584 code points, and a string if NFKC would lengthen it by over 8 MiB.
- Small bodies, a write's filters, groups, proximity, highlights and the text of replies now count towards a key's memory. Matching a pattern stops when its client hangs up.
- `freshet import` stops where it would lose or change a value. `--lossy` lets it cut times to milliseconds and take NaN for null, as it used to. A Parquet time keeps every digit as an id or a `string`. `freshet export` asks for fewer rows after a 413, fails if an attribute gets a new type meanwhile, and marks the file of a failed export.
- `freshet import` stops at a CSV number such as `12.50` unless `--schema` gives its type, even if the namespace has the attribute. `--metric` keeps a `recall_target`. An import and an export work over a slow link. An import stops rather than split a batch that may have been applied.
- A write by a pattern, or by any filter that reads rows, works on a namespace that is larger than memory.
- A different request under a used `Idempotency-Key` gets a 422. A key that was refused with a 400, 404 or 413, or for a quota, repeats that refusal for five minutes.
- One call of an SDK takes effect at most once. A resend that cannot be told from a new write, and would change something, gets a 503 with `x-should-retry: false`. Every SDK write now leaves a receipt.
- Deleting a namespace drops receipts that cannot be read. Requests that change nothing no longer hold up writes, and an orderly stop fails no update of a schema or of settings.
- A change whose body is not complete four minutes after its connection was opened or last answered gets a 408. The tools resend a write that is in doubt for four minutes at most.
- `--require-idempotency-key` makes a node refuse every change that has no `Idempotency-Key`.
- `limit.per` takes memory only for the rows that it returns.
- `freshet dev` and `freshet emulator` refuse a `--data` folder in which they would overwrite or delete another program's files.
- A node leaves alone the files in `--cache-dir` that it did not make. Its own `probe` and `usage` are now `freshet-probe` and `freshet-usage`; the old two can be deleted.
- A process refuses a `--log` that is no level, a `--max-connections` or `--max-open-namespaces` of 0, and an endpoint with a password in it. It warns of an unknown `FRESHET_` variable, and of members that differ from it in TLS.
- A stopping node waits for slow clients until 10 s past `--drain-limit`. A reply may take as long to download as it keeps a pace of 64 KiB a second.
- A copy or a branch reads all that it has copied, and gets a 500 if its source is damaged. So it takes longer. Peers have a new reply for a source that is too damaged to open.
- A purge on request also waits, for up to five minutes, for receipts that may hold the ids of rows. With a `--purge-within` of under an hour, those ids are stored encrypted under the client's key. If that key is a random UUID they always are, and no purge waits for them.
- Receipts count against `--memory`, and a key whose receipts fill its share gets a 429. So do its resends, on a node that has inherited over twice its pool. An SDK's partial write by filter waits for room in the backlog, and so does its repeat of a recent write.
- A request whose body, rows and answer together can never fit the memory for one key gets a 413. It used to get a 429 every time.
- A request that two nodes have died with gets a 503 with `x-should-retry: false`, and so do an SDK's resends of it. A node that was only evicted, or that exits in good order, does not count. After five such answers, further resends are held for up to 11 s.
- A namespace that keeps losing its place beyond `--max-open-namespaces` stays open until it is indexed. Two nodes no longer redirect to each other after a handover.
- A node whose memory is tight drops followers and releases idle namespaces before it refuses requests. Followers' tails have a limit.
- A node that runs short of memory while it takes over several backlogs opens the rest later, and releases idle namespaces even if they are pinned.
- New limits, each with a 413: a row's strings may have 64 MiB and 2,097,152 different words, and one write may be an eighth of the smallest indexer's `--memory`. The ids that a keyed write returns must fit the memory for receipts.
- A text index that outgrows the memory of its fold or merge is built by a later merge. A first index is built in more, smaller jobs.
- A node sets a namespace aside if it has too little memory to replay its backlog. It refuses messages from its peers that it has no memory to receive, and their requests get a 429.
- A namespace whose segments' directories cannot fit its node's memory, as earlier builds could write for long strings, is set aside and no longer kills the node.
- An order by long strings is charged for them, and can get a 413.
- A token that a query gives for a `pre_tokenized_array` may be at most 1 KiB. Filters on long strings that begin alike read the rows.

## For applications

This section and the next describe `2dae3d4`. Where a correction above says otherwise, the correction holds.

- turbopuffer's core API: upserts, patches and deletes, with conditions or by filter; filtered ANN and kNN; ordering,
  paging, aggregates and multi-queries; schemas, metadata, listing, copying and recall.
- A row is always found by its own vector, and `freshet verify` checks that it will be.
- Up to eight vectors in a document, each with its own length and element type. `rank_by` names the one to search.
- Keyword search: `BM25` with exact statistics, filters on tokens, phrases and proximity, `Sum`, `Max`, `Product`, and fusion
  by `RRF`. The options of `full_text_search` are now checked, and turning it on for an existing attribute leaves `filterable` as it was.
- A `legal` tokenizer that finds a citation however it is punctuated, and `ContainsNear` with alternatives, prefixes, and "same sentence" or "paragraph".
- Highlights and other `compute_attributes`; `limit.per`; several sort keys; `group_by`; `Min`, `Max` and `Count` of an attribute; the scores `Attribute`, `Saturate`, `Decay` and `Dist`.
- `Glob`, `IGlob`, `Regex` and `Fuzzy`; `Eq` on a whole array; the types `bytes` and `[N]i8`; dropping an attribute; `explain_query` and `_debug/warm_cache`.
- Vectors that come later: a `nullable` vector can be added to a namespace that has rows, left out of an upsert, and patched.
- Highlights of `Fuzzy` matches, and `_debug/purge_cache`.
- Keyword queries are about twice as fast, and phrases five times. While a namespace's owner is away, its followers answer a hybrid query or a count unless the writes under way would change it.
- `freshet bench hybrid` and `cold-keywords` measure keyword search under load and from cold.
- The console searches by keywords with highlights, and by keywords and vector at once.
- The text index has a new layout. Existing ones are rebuilt by themselves, as after a change of options. While over 100,000 rows lack their index, a keyword query gets a 409.
- A token filter whose text has no tokens matches nothing, and a write that is filtered by such a text, or by a word too long to be a token, is refused.
- With `vector_encoding: "base64"`, an `f16` vector comes back as two bytes for each element.
- A copy of a namespace has no limit on its size or time, and rebuilds nothing: the store copies its files. The store must support `CopyObject`.
- Branches and `read_only`: a legal hold is a branch made read-only, which only an admin key can undo. `sharding` is accepted as a hint, and so is the default `encryption`.
- Every query sees every acknowledged write, through any node.
- Other nodes can follow a namespace and answer its queries just as consistently, even while its owner is down.
- The recall endpoint takes your own query (`rank_by`) and `include_ground_truth`. When it samples stored rows instead, it leaves
  out each one and its copies.
- The vector index rules most rows out by a first pass, and skips the clusters that a filter leaves empty. A search of a million rows takes a quarter of the CPU
  without a filter, and a half to four fifths with one. Above 384 dimensions a query reads under half as many rows from the disk or the bucket, and segments are 7% larger.
- ANN decides for each query how far to search, so recall holds among duplicates, warm and cold.
- Each namespace measures the recall of its own queries, and holds a `recall_target` of 0.9 to 0.99, which a vector attribute or a query
  can set. The metadata, the status, the console and the alert `FreshetRecallLow` show the measured figure. Each key pays for the audits of its own queries.
- A cold `kNN` query reads from all of a namespace's segments at once, and a namespace is never released as idle while a search of it runs.
- The first query to an idle namespace takes three round trips to the bucket rather than four, and a first write reads only ids.
- `pinning`, through `PATCH /v1/namespaces/{name}/metadata`, keeps a namespace warm on several nodes.
- An `Idempotency-Key` header makes a resent write apply once.
- With the official SDKs, an attempt that was abandoned is not applied after its resend.
- A ten-minute tutorial, and a guide to moving from turbopuffer.

## For operators

- A node has one limit on memory, `--memory` or its control group's, and shares it among keys. `--body-memory` and `--node-backlog-limit` are gone.
  A request that could never fit gets a 413, and very many tiny values now fill a backlog sooner.
- Work stops when its client hangs up, and no key's long queries or writes keep another's from a thread. Patches to uncached rows no longer jam a namespace.
- A namespace or an indexing job that keeps killing processes is set aside, with the alert `FreshetSetAside`, and can still be deleted. Failed jobs are logged as warnings.
- Limits for each key: connections, requests a second, and the number and size of namespaces.
- `freshet node` and `freshet indexer` run on any S3 bucket that honours conditional writes, and check that it does.
- A slow or full link to the bucket costs only time: the member list and the log go first, transfers that are moving are not sent again, and retries are limited. `freshet_bucket_window_bytes` replaces `freshet_cache_download_window_bytes`.
- Credentials are renewed in the background, and wrong ones stop a starting process with a message that says so. `AWS_EC2_METADATA_DISABLED` is honoured.
- A cache disk that cannot keep up leaves its excess to the bucket.
- The emulator can cap each client's bandwidth (`link_mb_s`) and its own (`total_mb_s`).
- A new cluster needs `--create-cluster`, so a mistyped prefix is an error. `freshet dev` and `helm install` give it for you.
- The `--grace` of the node that creates a cluster is a minimum for all its nodes. Only a node creates one; an indexer waits for that.
- Durations in flags take units, such as `--grace 30s`. A bare number is still milliseconds.
- Nodes refuse a copy of another cluster's bucket until `freshet adopt` makes it a cluster of its own.
- Builds of different versions can run side by side, and be rolled back. A stored form that older builds cannot read is a feature, which
  `freshet features --enable` turns on once every member has it. The first, `compressed-log`, compresses log entries that hold much text.
- An object from a newer version is refused as such, and never reported as damage. **Data in the first format must be exported and imported.**
- The caches keep whole namespaces, the busiest first, and read rows from disk one at a time. The disk cache has no upper limit, takes nine
  tenths of its drive by default, and no longer loses live data to writes or keeps deleted data. Delete the old `regions` folder in `--cache-dir`.
- An indexer stays within its `--memory`: a larger merge is split by region of the vector space, which also makes queries of a large namespace cheaper.
  Opening a large namespace reads a checkpoint of its replaced rows instead of comparing all ids.
- A log that ends sooner than its namespace's head says is reported as damage, by nodes and by `freshet verify`.
- `--lease 0` on a cluster that was created with a lease now holds for followers too, and deleted rows leave their disks.
- A follower holds the writes that a lost owner left in doubt once, not once for each query. Idle pinned namespaces no longer push busy ones off a node.
- A proxy's own 404 or maintenance page is never taken for the store's answer.
- Nodes take over from failed ones, hand namespaces over when they join or stop, and shed them when their caches overflow.
- No query waits for the bucket when a namespace moves, and its new owner has the current segments cached. A stopping node stays until its followers have been replaced too, for up to `--drain-limit`.
- A node with a bad network, or a slow or refusing path to the bucket, withdraws until it is well. Requests go round one slow link, and a query that one replica refuses is tried on another.
- A key may pin 256 replicas for each node.
- A busy namespace gets replicas by itself, in two zones if nodes have a `--zone`, and gives them back afterwards. `--shed-above` is gone.
- When all nodes stop at once they refuse requests that none can take, and so exit ten seconds sooner.
- A node that is still joining holds requests for up to 3 s, rather than refusing them.
- Deleted data leaves the bucket by a stated deadline, whichever process dies or wakes late.
- **`--purge-within` is now a day by default**, and a release or a change of owner no longer rewrites a namespace. Deleted namespaces still go within an hour. An admin key
  can shorten the time for one namespace, or purge it at once.
- Keys limited to namespace prefixes and to read, write or admin; TLS; Prometheus metrics.
- A key to every namespace must say so: `freshet key --all-namespaces`, or `all_namespaces = true` in the key file. **A read or
  write key that has neither this nor `prefixes` is refused.** Damage to the file no longer widens a key.
- An unsound entry in the key file loses only its own key, so it cannot hold up a revocation. The alert `FreshetKeyFileUnsound` reports it.
- A `metrics` key reads `/metrics` and nothing else. The chart scrapes with it, from the Secret's new entry `metrics-key`.
- A node without keys needs `--allow-keyless`, and refuses other sites' web pages. The bucket of `freshet dev` needs the secret in
  `cluster.json`. Data folders and caches are closed to other users.
- `scripts/build-wheel` makes a file from which pip installs `freshet` on machines without Rust.
- The wheel and the image are profile-guided builds. `freshet --version` says which kind of build it is.
- `freshet doctor` tests a store under contention, says whether it is safe, and measures its latency.
- `--bucket az://...` and `gs://...` keep a cluster in Azure Blob Storage or Google Cloud Storage. The first has run only on Azurite, and the second on no real stand-in.
- A Dockerfile, a Helm chart, alert rules and a Grafana dashboard, with a guide.
- `freshet import` (NDJSON, Parquet, CSV, `.npy`), `export`, `status` and `verify`; a console at `/console` on every node.
- `freshet dev` runs a whole cluster on one machine, and `freshet bench` measures one.
- A node that restarts reads its busiest namespaces back into memory before it joins, for up to 4 s. Queries no longer hold up the rest.
- Small queries take about a quarter less CPU, since fewer threads are woken for them. `--network-threads` is now an upper limit, and defaults to `--threads`.
- Downloads adapt to a slow link to the bucket, and keep what they have through an outage.
- `freshet bench scorecard` compares two builds in a few minutes. Every benchmark now reports the worst second of its warm-up.
- `freshet bench recall` measures recall on hard data, and on your own vectors with copies added. The earlier benchmark of that
  name is now `churn`.
