# The journal

Each page records one design decision: the problem, the options that were tried with their figures, and why one was chosen. A figure belongs to the
commit that its page names. For the system as it is now, read [the architecture](../ARCHITECTURE.md).
The testers and reviewers that these pages mention were language models.

## Start here
- [The job and the target](job-and-target.md)
- [Where the time goes](where-time-goes.md)
- [The baseline](baseline.md)
- [From the baseline to the headline](query-path.md)
- [The headline with sponsors and the sieve](headline-with-sponsors.md)
- [The headline with a commit in one trip, and a cheaper path](headline-in-one-trip.md)
- [Timings against earlier builds](timings.md)
- [The headline's slowest queries and writes](tail-latency.md)
- [The headline's last tenth: cold caches](cold-caches.md)
- [Every bug since `2dae3d4`](bugs/README.md), and [earlier bugs found by the checks](bugs.md)
- [Open bugs that have no test](bugs-without-tests.md)
- [The cases that first showed the bugs, run together](first-cases.md)
- [Tests that were changed](changed-tests.md), [those that went with the lease and the inquiry](retired-tests/proof.md), and [with the refusals in an outage](retired-tests/outage.md)
- [A second reading of every test that changed since `78f40ed8`](retired-tests/README.md)
- [Tests without their fixes](tests-without-their-fixes.md)
- [Plain use, checked from outside](plain-use.md)
- [Where the documents contradicted each other](contradictions.md)
- [What changed up to `e61725e3`](earlier-changes.md)
- [What changed after it](later-changes.md)
- [The steps of each upgrade, up to `dae61b6f`](earlier-upgrades.md)
- [What the corrections cost](cost-of-corrections.md), and [the fixes after `dae61b6f`](cost-of-format-9.md)

## The log, ownership and freshness
- [The log's commit path](commit-path.md)
- [Settling conditional writes](settled-outcomes.md)
- [Fencing](fencing.md)
- [Freshness: one roster read vouches for a whole node](freshness.md)
- [Sponsors: a fresh answer in one hop, trusting no clock](sponsors.md)
- [A commit in one round trip: two keys for each slot](two-keys.md)
- [One round trip again: marks at the sponsors](marks.md)
- [Evidence that a lost node has ended](evidence.md)
- [One proof: sponsors by default, no lease, and no inquiry](one-proof.md)
- [Failure detection and roster changes](failure-detection.md)
- [Handover, failover and outages under load](handover.md)
- [Replica and owner](roles.md)
- [Followers: strong reads on a node that is not the owner](replicas.md)
- [Late duplicates](late-duplicates.md)
- [Deferrals and probes](deferrals-and-probes.md)
- [One rule for resends](one-rule-for-resends.md)
- [Sealed calls](sealed-calls.md)
- [One cluster, one location](locations.md)
- [Hedging, retries and time limits](hedging.md)
- [Deadly requests: deleting the witnesses](deadly-requests.md)
- [A full link to the bucket](full-links.md)
- [A store that limits its rate, and cheap takeovers](throttling.md)
- [Queries through an outage of the bucket](outages.md)
- [A bucket that half works](partial-outages.md)
- [Timing recoveries under load](recoveries.md)
- [Reading a roster that has not changed](quiet-roster.md)
- [Suspicions, and what came of them](suspicions.md)
- [A search for deadly requests](deadly-requests.md)

## Segments and their life
- [Formats that can change](formats.md)
- [One format at run time](one-format.md)
- [A quicker release build: not reached](build-time.md)
- [Folding, merging and publishing](publishing.md)
- [What ingestion costs, and folding small tails late](late-folds.md)
- [A budget of PUTs for many busy namespaces](put-budget.md)
- [Bulk loads: merging postings, and what bounds one namespace](bulk-loads.md)
- [Bulk loads that bypass the log](loads-past-the-log.md)
- [A load's condition lives in the head](load-conditions.md)
- [Cheaper ingestion](cheaper-ingestion.md)
- [Ten thousand rows a second into one namespace](hot-ingestion.md)
- [What staging costs, and a batch's CPU once more](cost-of-staging.md)
- [The bill for writes, counted](the-bill.md)
- [Hiding overwritten and deleted rows](hiding-rows.md)
- [Collection](collection.md)
- [Purging](purging.md)
- [Copying a namespace](copies.md)
- [Restore points, undo and legal holds](restore-points.md)
- [Backups](backups.md)
- [What is new: stamps on rows, and notes of changed names](whats-new.md)
- [A backup that follows](following-backups.md)
- [Following the change notes by numbers](notes-by-numbers.md)
- [Chinese, Japanese and Korean text](east-asian-text.md)
- [Customer-managed keys](customer-keys.md)
- [A lease on a customer's key](key-leases.md)
- [Outlines: a deletion under a revoked key forgets no call](outlines.md)
- [Ordinary metadata: JSON, and integers that widen](ordinary-metadata.md)
- [One schema says what a value means](one-schema.md)
- [Times that are finer than a millisecond](fine-times.md)
- [Documents: guards and subqueries](documents.md)

## Vector search and recall

Searches [no longer stop early](bugs/starting_effort.md). The pages on stopping rules and on learning an effort tell what was tried before.
- [Vector codes: how many bits, and in what layout](vector-codes.md)
- [Clustering, and ranking the centroids](clustering.md)
- [The size of clusters, and what a scored row costs](cluster-size.md)
- [Signs before the codes, and corrections after them](signs-and-corrections.md)
- [A row is found by its own vector](own-vector.md)
- [Pages are exact, and standings are gone](exact-pages.md)
- [Fitting later pages to a plain first one](first-pages.md)
- [A cheaper search that still tests every row](cheaper-search.md)
- [The order of tiles, and what a search of millions of real rows costs](order-of-tiles.md)
- [Reading fewer full vectors](fewer-rows-read.md)
- [A cursor for rankings by distance](cursor.md)
- [How far a search goes](search-effort.md)
- [Recall that each namespace measures and holds](recall-audits.md)
- [Recall on classes of data that the index had not seen](unseen-classes.md)
- [A lower floor, luck at top 1, and who pays for audits](recall-tuning.md)
- [Leads of wrong answers, and what came of them](leads-of-wrong-answers.md)
- [A stopping rule that was fitted to our data](fitted-stopping-rule.md)
- [What a search costs](search-cost.md)
- [The sieve: reading only the signs that a query needs](sieve.md)
- [The vector stage of the headline](vector-stage.md)
- [Recall on new kinds of data](recall-on-new-data.md)
- [The tail's exact scan](tail-scan.md)
- [Large namespaces](large-namespaces.md)

## Filters, text and the API
- [The API: parsing, binding, and what the contract leaves open](api.md)
- [Between the parsed query and the rows](filters-and-rows.md)
- [The rest of the query language](query-language.md)
- [Percentiles and distinct values](percentiles.md)
- [Partial answers, and one query over many namespaces](partial-answers.md)
- [One namespace over many nodes](spread-namespaces.md)
- [Standby copies of a spread namespace](spread-standbys.md)
- [Expressions, groups and patterns over many rows](expressions.md)
- [A page of results in one request, more like these, and a profile](page-of-results.md)
- [Sparse vectors and multi-vectors](sparse-and-multi.md)
- [Timing every feature: an index for patterns, and the best rows first](every-feature.md)
- [Dropping a vector, and editing arrays](dropping-a-vector.md)
- [A request that would lose part of itself is refused](nothing-lost.md)
- [Kinds of index, and several vectors](index-kinds.md)
- [Filter indexes](filter-indexes.md)
- [The text index](text-index.md)
- [Indexing every reading: citations, spellings, prefixes and upgrades](every-reading.md)

## Caches and disks
- [The block caches](caches.md)
- [Residency: which namespaces are in which cache](residency.md)
- [The cache disk: a file for each part of each segment](cache-disk.md)
- [Reading rows one at a time](row-reads.md)
- [Refinements: a second bit for long vectors](refinements.md)
- [Beyond memory: what to keep, and what a query then costs](beyond-memory.md)
- [Memory for what saves most, and rows measured where they land](rows-where-they-land.md)
- [A node's memory when the data does not fit](memory.md)
- [Memory for values that a schema makes](metered-memory.md)
- [Cold opens](cold-opens.md)
- [First requests in two round trips](first-requests.md)
- [A visit to an idle namespace](idle-visits.md)
- [Restarts: the reads that end misses go first](restarts.md)

## Serving requests
- [What a query costs apart from its search](request-overhead.md)
- [The allocator](allocator.md)
- [Which thread runs a query](network-threads.md)
- [Fewer wake-ups, and searches away from the sockets](search-threads.md)
- [A shorter path from a request's first byte to its reply](short-path.md)
- [Searching beside a follower's question](beside-the-proof.md)
- [Five more ways to a cheaper query, which failed](flat-path.md)
- [Queries of a namespace that is ingesting, and what is left of the headline](ingesting-namespaces.md)
- [A burst of queries from another key](bursts.md)
- [A long search uses idle cores](idle-cores.md)
- [A query's cost outside its search](query-overhead.md)
- [Where the headline's CPU and its slowest queries go](headline-gap.md)
- [How nodes talk to each other](peer-transport.md)
- [One layer for peers](peer-layer.md)
- [Late owners: joint questions and a budget of probes](late-owners.md)
- [Overload: who waits on the network threads](overload.md)
- [Retry storms, connection storms and a full machine](retry-storms.md)
- [Refusing queries under overload](admission.md)
- [Keeping one tenant from harming the others](tenants.md)
- [Floods: keys take turns at the port, the bucket and the caches](floods.md)
- [Surges, stalls, and turns on the network threads](surges-and-stalls.md)
- [Hot sets, slow machines, and the reference load on many machines](hot-sets.md)
- [Followers that pass the feed on](relays.md)
- [Standby copies, spikes, and a failure at 70% of capacity](standby-copies.md)
- [One controller, and a handover in which no query waits](placement.md)
- [Shedding: placement that copes with skew](shedding.md)
- [Choosing replicas, and routing among them](spreading.md)
- [Profile-guided optimisation](profile-guided.md)

## Operating it
- [Damaged key files, and who else is on loopback](access.md)
- [Listing, revoking and limiting keys](key-lifecycle.md)
- [A tenant is an id](tenant-ids.md)
- [Tokens that carry a filter](filter-tokens.md)
- [A query's envelope](envelopes.md)
- [Embedding and reranking](embedding.md)
- [One record for each request: the audit log, usage and slow queries](request-records.md)
- [Usage is counted at the commit, and each row's size is stored](usage-at-the-commit.md)
- [Ties and scores in a fusion, half floats in the log, and three assumptions about stores](fusion-ties-and-small-gaps.md)
- [Proof of erasure, and sizes in the list call](erasure.md)
- [Leads about undoing, purges and backups](leads-of-undo-and-backups.md)
- [Leads about keys, tenants and the audit log](leads-of-keys.md)
- [Very many namespaces: listing, the limit on open ones, and the census](many-namespaces.md)
- [Sweeps over very many namespaces](sweeps-at-scale.md)
- [Alerts that can fire](monitoring.md)
- [Other stores, and how to tell a safe one](stores.md)
- [What a start checks of the store](checks-at-start.md)
- [Import, export and verify](tools.md)
- [One process, and a release](serve.md)
- [Reading the files that people have](reading-files.md)
- [Moving many namespaces](moving-namespaces.md)
- [The bucket emulator and the local cluster](emulator.md)

## Testing
- [The simulation](simulation.md)
- [Where planted bugs live](planted-bugs.md)
- [Model checking](model-checking.md)
- [Black-box fault runs](fault-runs.md)
- [Checking the promises from outside](promise-checks.md)
- [The promises, after the change to sponsors and resends](promises-at-format-8.md)
- [Independent testers after `format-6`](testers-after-format-6.md)
- [The promises, with marks and reads in outages](promises-with-marks.md)
- [The promises, after bulk loads and polls](promises-with-loads.md)
- [The promises, after outlines and relays](promises-with-outlines.md)
- [Independent testers of `format-8`](testers-of-format-8.md)
- [Testers of metadata, models and tokens](testers-of-metadata-and-tokens.md)
- [Trying to break loads, polls and pages](testers-of-loads-and-pages.md)
- [Trying to break tokens' scores and outlines](testers-of-scores-and-outlines.md)
- [Testers of the HTTP server and the upgrade](testers-of-http-and-upgrade.md)
- [Trying to break the newest features](breaking-new-features.md)
- [An hour's search for leaks](soak.md)
- [The known crashes and hangs, and their leads](leads-of-hangs.md)
- [Following the manual as a newcomer](reading-the-manual.md)
- [A shorter manual](shorter-manual.md)
- [Trying to break sponsors and the sieve](breaking-sponsors-and-sieve.md)
- [Counting costs instead of timing them](counted-costs.md)

## Measuring
- [The scorecard, and other figures of builds with a lease](scorecard.md)
- [Missed targets and unexplained failures](missed-targets.md)
- [Pricing the reference deployment](reference-deployment.md)
- [The load generator](load-generator.md)
- [A benchmark of the reference load](casewise-benchmark.md)
- [Queries a core, beside Qdrant's engine and pgvector](beside-the-peers.md)
- [Measuring recall](measuring-recall.md)
- [Recall on classes of data that the index had not seen](unseen-classes.md)
- [Measuring data that does not fit in memory](measuring-caches.md)
- [Benchmarks: the main job, in the first two versions](benchmarks-headline.md)
- [The index: recall, backpressure, memory and space](benchmarks-index.md)
- [Benchmarks: cold namespaces, failures and scale](benchmarks-scale.md)
- [Growth and zones on separate machines](separate-machines.md)
- [Freshet and LanceDB on the same bucket](benchmarks-lancedb.md)
