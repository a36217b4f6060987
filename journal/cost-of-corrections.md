# What the corrections cost

[The corrections](earlier-changes.md#corrections) that followed `2dae3d4` put right answers before speed. Two of them cost the most: by default
[every query waits for the bucket](bugs/frozen_clock.md), and [a search scores every row that matches](bugs/starting_effort.md).
**At `2d285d2a` the nodes take 1.9 to 2.5 times the CPU, and writes over twice the time. Four nodes on one 32-core machine carry 11,000 queries a second, where they carried 32,000 or more.** Recall rose from 0.93-0.96 to 0.999.

## Measured

In each comparison, `2dae3d4` and the newer build ran in turn, three times, as release builds on a 32-core virtual machine, each under its own load generator. The bucket was emulated in memory, at 100-200 ms a request.
Each cell gives all three runs, in order, from each run's `report.json`. One namespace took 4,000 batches a second throughout, and the others 100 between them. A miss counts as infinitely slow.

### At `70ebca48`

**No answer was wrong, and no query or write was missed: none failed, timed out, went unsent, or got a 429 or a 503.** Each build ran with its nodes' default lease. The nodes took 2.1 to 2.4 times the old build's CPU.
Most figures are much the same as [at `2d285d2a`](#at-2d285d2a). The nodes took 12.3-14.0 cores where they took 12.3-12.8, and the old build's took more too.
A write's p99 was 942 ms in one run of the new build, and 614 and 1,065 ms in two of the old, whose queries had a higher p99 in those too. The cause was not looked into.
The virtual CPUs waited for the host's for 68, 6 and 65 s in the old build's runs of 70 s, and for 2, 26 and 22 s in the new build's runs of 90 s.

    freshet bench headline --keep FOLDER --query-rate 5000 --seconds 15 --node-flags "--lease LEASE"

| 5,000 queries a second | `2dae3d4`, default (`--lease 1s`) | `70ebca48`, default (`--lease 0`) |
|---|---|---|
| Query p50, ms | 1.36; 1.33; 1.33 | 156; 158; 158 |
| Query p99, ms | 13.1; 15.7; 6.85 | 311; 324; 328 |
| Write p50 in the busiest namespace, ms | 199; 197; 188 | 430; 442; 430 |
| Write p99 there, ms | 614; 1,065; 250 | 573; 942; 582 |
| Recall under the worst kind of filter | 0.947; 0.950; 0.940 | 0.9995; 0.9995; 0.9995 |
| Cores of the nodes | 5.97; 5.52; 5.82 | 12.3; 13.0; 14.0 |
| Cores of the indexers | 4.46; 2.50; 2.56 | 2.61; 4.37; 1.97 |
| GETs a second | 654; 649; 628 | 1,449; 1,411; 1,442 |
| PUTs a second | 386; 391; 370 | 559; 566; 559 |

**Not measured again:** the new build with a lease; any rate but 5,000, and so 11,000 and the highest; and the CPU of a single query. Those figures are still `2d285d2a`'s and `51ff9eaa`'s, below.
Longer vectors, larger namespaces, nodes of three cores, rows on disk and cold queries are still unmeasured, as is any fix that came after `70ebca48`.

### At `2d285d2a`

**No answer was wrong, and no query or write was missed: none failed, went unsent, or got a 413, a 429 or a 503.** Latencies, requests and the nodes' cores are much the same as [at `51ff9eaa`](#at-51ff9eaa).
The indexers took more in five of six measurements, 3.1-4.1 cores against 1.4-2.7 on a host that was not starved. Their figure varies widely in every build, and the cause was not looked into.
The virtual CPUs waited for the host's for 64, 9 and 6 s in the old build's runs of one minute, and for 39, 9 and 10 s in the new build's runs of four.

    freshet bench headline --keep FOLDER --query-rate 5000 --seconds 15 --node-flags "--lease LEASE"

| 5,000 queries a second | `2dae3d4`, `--lease 1s` | `2d285d2a`, default (`--lease 0`) | `2d285d2a`, `--lease 1s` |
|---|---|---|---|
| Query p50, ms | 1.30; 1.20; 1.23 | 158; 156; 158 | 1.62; 1.49; 1.58 |
| Query p99, ms | 7.17; 5.70; 6.08 | 311; 320; 311 | 19.7; 17.9; 20.0 |
| Write p50 in the busiest namespace, ms | 190; 186; 186 | 430; 426; 434 | 430; 426; 418 |
| Write p99 there, ms | 250; 248; 248 | 582; 573; 590 | 582; 565; 557 |
| Recall under the worst kind of filter | 0.948; 0.947; 0.937 | 1.000; 1.000; 1.000 | 0.999; 1.000; 1.000 |
| Cores of the nodes | 5.76; 5.18; 5.19 | 12.5; 12.8; 12.3 | 11.2; 10.3; 11.0 |
| Cores of the indexers | 4.32; 2.09; 2.17 | 3.13; 1.36; 3.51 | 4.14; 3.28; 3.81 |
| GETs a second | 659; 645; 601 | 1,424; 1,429; 1,425 | 1,430; 1,431; 1,449 |
| PUTs a second | 377; 380; 352 | 556; 565; 562 | 566; 564; 565 |

Then a cluster was started on the default's folder, warmed at 3,000 queries a second, and taken straight to 11,000. The nodes' cores are those of their fourth busiest second. The indexers, the bucket and the generator share the same 32.

    freshet dev --nodes 4 --indexers 2 --latency 100-200 --lease LEASE --data FOLDER
    freshet bench headline --urls URLS --api-key KEY --keep FOLDER --query-rate RATE --warm-up 1 --seconds 8

| `2d285d2a`, default | Query p50, ms | Query p99, ms | Write p50, ms | Write p99, ms | Cores of the nodes |
|---|---|---|---|---|---|
| 3,000 a second | 158; 156; 156 | 303; 320; 291 | 422; 406; 422 | 565; 549; 565 | 9; 8; 8 |
| **11,000 a second** | 164; 176; 166 | 328; 369; 328 | 434; 459; 434 | 573; 614; 582 | 23; 22; 21 |

**Not measured again:** any rate over 11,000, and so the highest; any rate but 5,000 with a lease or on the old build; and the CPU of a single query. Those figures are still `51ff9eaa`'s, below.
**Measured on neither build:** longer vectors, larger namespaces, nodes of three cores, rows on disk, and cold queries. The fixes that came after `2d285d2a` are in no figure of this section. They include the exact reading of every float in a request, and probes that look further ahead.

### At `51ff9eaa`

The commands were the same.
**No answer was wrong, and no query or write failed, timed out, or got a 413 or a 503.** The only 429s came at rates that filled the machine.

**The host starved the last run of `51ff9eaa`.** The virtual CPUs waited for the host's for 47, 7 and 1,220 s in that build's runs of six to eight minutes, and for 200, 14 and 7 s in the old build's runs of three.
That run's first measurement, the default at 5,000 a second, agrees with the others. All its later ones are far worse. It was not repeated, so the highest rate rests on two runs.

| 5,000 queries a second | `2dae3d4`, `--lease 1s` | `51ff9eaa`, default (`--lease 0`) | `51ff9eaa`, `--lease 1s` |
|---|---|---|---|
| Query p50, ms | 2.4; 1.22; 1.18 | 158; 158; 158 | 1.78; 1.46; 1,163 |
| Query p99, ms | 22.8; 6.02; 5.44 | 307; 315; 320 | 20; 17.2; 2,589 |
| Write p50 in the busiest namespace, ms | 197; 188; 186 | 418; 426; 430 | 426; 422; 5,505 |
| Write p99 there, ms | 256; 246; 250 | 565; 573; 565 | 573; 557; ∞ |
| Queries missed | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Writes missed, all of them never sent by the generator | 0; 0; 0 | 0; 0; 0 | 0; 0; 7,253 |
| Recall under the worst of 17 kinds of filter | 0.958; 0.952; 0.927 | 0.999; 1.000; 1.000 | 0.999; 0.999; 1.000 |
| Cores of the nodes | 7.66; 5.10; 4.95 | 12.1; 12.2; 12.5 | 12.7; 10.8; 17.1 |
| Cores of the indexers | 7.22; 2.09; 2.03 | 1.35; 2.72; 1.94 | 2.42; 1.98; 4.21 |
| GETs a second | 666; 651; 617 | 1,401; 1,482; 1,391 | 1,406; 1,451; 1,320 |
| PUTs a second | 373; 374; 353 | 543; 579; 543 | 548; 577; 576 |

With so many writes, a lease saves few reads. The default's p99 is 100 ms higher than [at `70d140a`](#earlier-at-70d140a-and-491b3ee), and the cause was not looked into.

For the highest rate, a cluster was started on that folder and warmed at 3,000 queries a second. The rate then rose until p99 was over a second. A rate is *carried* if nothing was missed and p99 stayed under that.

| Build and setting | Queries a second | Query p50, ms | Query p99, ms | Write p99, ms | Cores of the nodes | Queries refused with a 429 |
|---|--:|---|---|---|---|---|
| `51ff9eaa`, default (`--lease 0`) | 3,000 | 156; 154; 180 | 311; 295; 1,458 | 582; 582; 1,606 | 9; 8; 11 | 0; 0; 0 |
| | 7,000 | 160; 160; 2,687 | 320; 320; 5,702 | 582; 565; ∞ | 17; 15; 18 | 0; 0; 0 |
| | 9,000 | 164; 160; - | 332; 320; - | 573; 582; - | 20; 20; - | 0; 0; - |
| | **11,000** | 170; 162; - | 344; 324; - | 606; 582; - | 25; 23; - | 0; 0; - |
| | 13,000 | 242; 168; - | ∞; 336; - | 1,130; 598; - | 29; 26; - | 1,552; 0; - |
| | 15,000 | -; 250; - | -; ∞; - | -; 942; - | -; 27; - | -; 5,068; - |
| `51ff9eaa`, `--lease 1s` | 3,000 | 1.36; 1.42; 32.5 | 17.9; 17.4; 721 | 573; 573; 1,065 | 8; 7; 10 | 0; 0; 0 |
| | 7,000 | 2.59; 2.05; 795 | 37.9; 30.5; 2,130 | 582; 573; 5,571 | 15; 15; 20 | 0; 0; 0 |
| | 9,000 | 1.82; 1.52; - | 24.3; 20; - | 557; 557; - | 19; 19; - | 0; 0; - |
| | **11,000** | 2.62; 3.62; - | 34.8; 45.6; - | 565; 590; - | 24; 24; - | 0; 0; - |
| | 13,000 | 28.7; 19.7; - | ∞; 365; - | 721; 655; - | 29; 29; - | 3,047; 0; - |
| | 15,000 | -; 496; - | -; ∞; - | -; 2,327; - | -; 30; - | -; 3,685; - |
| `2dae3d4`, `--lease 1s` | 3,000 | 1.41; 1.15; 1.06 | 7.62; 5.44; 4.8 | 246; 248; 250 | 4; 3; 3 | 0; 0; 0 |
| | 20,000 | 1.22; 1.42; 1.22 | 8.13; 10.1; 7.36 | 246; 250; 250 | 14; 15; 14 | 0; 0; 0 |
| | 26,000 | 1.02; 1.3; 1.02 | 4.93; 8.32; 4.8 | 248; 324; 252 | 16; 17; 16 | 0; 0; 0 |
| | **32,000** | 1.5; 1.82; 1.41 | 10.1; 9.47; 7.17 | 250; 252; 248 | 20; 21; 20 | 0; 0; 0 |

A dash is a rate that the run did not reach. At the default's 7,000 in the starved run, the generator never sent 7,389 writes. No other write was missed in this table.
Steps of 8 s do not show that a rate can be kept up for hours. The old build was not tried above 32,000.

    freshet bench headline --nodes 1 --namespaces 1 --rows ROWS --write-rate 0 --query-rate 500 --warm-up 3 --seconds 5 --node-flags "--lease LEASE"

| All of a node's CPU for each query of 128 dimensions, ms. The new build's two settings ran at once | `2dae3d4`, `--lease 1s` | `51ff9eaa`, default (`--lease 0`) | `51ff9eaa`, `--lease 1s` |
|---|---|---|---|
| 130,000 rows | 0.53; 0.58; 0.56 | 1.24; 1.16; 1.83 | 1.02; 0.97; 1.57 |
| A million rows | 1.14; 1.40; 1.25 | 5.84; 5.29; 6.71 | 4.94; 4.74; 6.84 |
| The medians, over the old build's | | 2.2 and 4.7 | 1.8 and 4.0 |

### Earlier, at `70d140a` and `491b3ee`

Those builds did not yet make the greatest effort in every search, so none of these figures is today's. This page had every run of them, and of the next section, at `2d285d2a`.
At 5,000 queries a second, `70d140a` had a query p99 of 207-217 ms by default and 15-16 ms with a lease, and a write p99 of 565-598 ms, on 9-11.4 cores.
At 12,000, the highest rate tried, `491b3ee` had a query p99 of 324-336 ms by default and 26-31 ms with a lease. Nothing was missed, and no answer was wrong.

### Earlier, at `e1baeb3a`

That build had a cheaper search, and its writes took one round trip. At 20,000 queries a second on a busy host it was overloaded under either setting: it missed 3-8% of the queries, and those answered had a p99 of 5-7 s.
`2dae3d4` missed none there, with a p99 of 42-3,047 ms. On four nodes of three cores, the default missed 3-6% of 6,000 queries a second, and the lease none. [The likely cause](bugs/bursts_stay_overloaded.md) has been fixed since.

## What changed

This is from the code and from each bug's page, and was not timed unless it says so. The pages in [bugs](bugs) have the smaller costs.

| Kind | Change | For |
|---|---|---|
| Time | Without a lease, which is the default, each query waits for a shared read of the roster | [frozen_clock](bugs/frozen_clock.md) |
| Time | A search's CPU is in proportion to the matching rows. At `e1baeb3a` or before, the search alone was measured at about 1.5 times the old at 130,000 rows, 5 times at a million, and 15 times at four million. Codes that are not in memory are read for every query | [starting_effort](bugs/starting_effort.md) |
| Time | Some searches score their rows twice. Signs and corrections are gone, so a warm search reads the code of every matching row, and one of long vectors reads about twice as many rows. Without a filter it took 1.6 to 2 times the CPU, at about 100,000 rows. The figures of `e1baeb3a` were measured before this | [lucky_estimates](bugs/lucky_estimates.md), [paging](bugs/paging.md) |
| Time | Every search makes the greatest effort. On 60,000 rows that took 1.5 times the CPU in memory, 1.4 to 2.3 times on disk, and 2 to 3.4 times in the bucket, with 2 to 5 times the GETs. The figures of `51ff9eaa` include that, for rows in memory | [paging](bugs/paging.md#cost) |
| Time | Large merges no longer wait for idle cores, so they delay the queries of a node on the same machine | [fold_waits_for_idle_cores](bugs/fold_waits_for_idle_cores.md) |
| Time | An MD5 of each PUT, at about 2 ms a megabyte, and a hash of each write that has a key or a retry count | [damaged_put](bugs/damaged_put.md), [reused_key](bugs/reused_key.md) |
| Time | A write takes two or three round trips where it took one, with a lease too. On Google's store it can take a second more. With a lease, a write that changes nothing takes one where it took none | [lost_last_entry](bugs/lost_last_entry.md#cost), [lost_seal](bugs/lost_seal.md), [endpoint_leads_to_copy](bugs/endpoint_leads_to_copy.md) |
| Time | A first write, a deletion, a copy and a change of settings each take one more round trip or more. A purge on request takes up to five minutes if a key that is not a random UUID has returned ids | [unlisted_head](bugs/unlisted_head.md), [wrong_head](bugs/wrong_head.md), [purge_leaves_ids](bugs/purge_leaves_ids.md) |
| Time | Each listing that passes a name which an earlier build deleted takes one GET for it, so a listing [fails behind about 17,000 of those](bugs/listing_takes_too_long.md), where it was 30,000. A deleted namespace's floor has 511 bytes | [unlisted_head](bugs/unlisted_head.md) |
| Time | A write that creates a namespace takes eight round trips, or seven with a lease, where it took five. That was timed on one node at `9fc89dfd`, on a bucket that took exactly 300 ms | [The measurement](promise-checks.md#checked-by-hand-again) |
| Time | Each change of the roster needs a read of its floor, which can make a failover one round trip longer | [old_roster](bugs/old_roster.md) |
| Availability | Without a lease, queries do not ride out a stall of the bucket. An owner that cannot read the roster or its pulse, or raise the floor, acknowledges no write. One that is evicted leaves more outcomes unknown | [frozen_clock](bugs/frozen_clock.md), [lost_seal](bugs/lost_seal.md) |
| Availability | A listing gives a short page after 9 s, and fails if the bucket takes that long for one page of keys. A key's prefixes share the 45 s that each had | [listing_takes_too_long](bugs/listing_takes_too_long.md) |
| Time | After a process was paused for a second, or saved no pulse for three, its changes wait three round trips for peers to vouch for the store, or two seconds if one is silent | [endpoint_leads_to_copy](bugs/endpoint_leads_to_copy.md#cost) |
| Availability | If every pulse is deleted, the cluster refuses until one process is restarted | [endpoint_leads_to_copy](bugs/endpoint_leads_to_copy.md) |
| Availability | A resend that cannot be told from a new write gets "outcome unknown". A request that two nodes have died with is given up | [resend_after_lost_reply](bugs/resend_after_lost_reply.md), [deadly_request](bugs/deadly_request.md) |
| Availability | A query whose reads only trickle is held for up to 58 s, where it was 12. One that advances is held for up to five minutes more | [long_cold_query](bugs/long_cold_query.md) |
| Availability | Without a lease, an overloaded node's queries wait up to 0.2 s longer. An SDK's repeat of a write waits up to 20 s for room before its 429. An overloaded link refuses some cold queries that would just have been answered | [bursts_stay_overloaded](bugs/bursts_stay_overloaded.md), [repeat_told_unknown](bugs/repeat_told_unknown.md), [cold_queue_never_drains](bugs/cold_queue_never_drains.md) |
| Availability | A deadly namespace kills about three more nodes. A node that has just started waits up to five minutes before it tries one that is set aside | [crash_loop_sets_aside](bugs/crash_loop_sets_aside.md) |
| Availability | While the bucket is slow for everybody, a node that has lost it is evicted only after three round trips | [shared_slowness](bugs/shared_slowness.md) |
| Availability | A new connection to a port that idle ones or a new flood have filled waits up to 3 s, where it was one | [small_port_fails_handover](bugs/small_port_fails_handover.md) |
| Format | All is behind one stored feature, `corrections-1`. Upgrading takes one full stop, and cannot be rolled back. Old data stays readable | [older_build](bugs/older_build.md) |
| Format | Each namespace has a floor, and each process a pulse. Heads, entries and seals name their namespace, and an object of receipts holds its own id. Heads and the roster have [new fields](../crates/storage/README.md) | [wrong_head](bugs/wrong_head.md), [endpoint_leads_to_copy](bugs/endpoint_leads_to_copy.md), [other_receipts](bugs/other_receipts.md) |
| Format | Heads record their claims and their unfinished copies. Entries, floors and object ids carry a claim's stamp. Each name has a tiny object under `names/` | [head_of_another_cluster](bugs/head_of_another_cluster.md), [source_deleted_during_copy](bugs/source_deleted_during_copy.md), [missing_head](bugs/missing_head.md) |
| Format | Receipts have new kinds, which hold the request's hash or an encrypted answer | [reused_key](bugs/reused_key.md), [purge_leaves_ids](bugs/purge_leaves_ids.md) |
| Format | A keyed update leaves a second receipt, which holds the whole schema. A head records the checksums of an earlier build's unindexed entries | [resent_update_describes_the_present](bugs/resent_update_describes_the_present.md), [older_objects_name_no_owner](bugs/older_objects_name_no_owner.md) |
| Format | Vectors have a new rotation, and `legal` text indexes a new version. Affected segments are slow until they are rewritten | [rotation](bugs/rotation.md), [small_promises](bugs/small_promises.md) |
| Format | `legal` text indexes have version 6, so those of `ae91e24a` are rebuilt. Meanwhile a search reads the rows, or gets a 409 while over 100,000 are left | [initials_after_single_quote](bugs/initials_after_single_quote.md) |
| Format | Text indexes with `ascii_folding` have a new version, and are rebuilt in the same way. Some of their words with accents are analysed up to four times | [folding_after_stemming](bugs/folding_after_stemming.md) |
| Format | A `legal` text index has a small second index of doubtful initials, and is rebuilt once more. A token filter with a lone letter reads the rows that have such initials and its other words | [two_initials_before_a_word](bugs/two_initials_before_a_word.md) |
| Time | A word that ends with a sigma is looked up twice, and BM25 merges its two lists where a segment has both. A token that joins over six such words is refused | [tokens_lowered_by_letter](bugs/tokens_lowered_by_letter.md) |
| Protocol | Each frame between peers has a checksum. Attempts, jobs, assignments and copies have new fields, and there are new messages | [flipped_peer_frame](bugs/flipped_peer_frame.md), [mixed_leases](bugs/mixed_leases.md), [replicated_roster](bugs/replicated_roster.md), [deadly_request](bugs/deadly_request.md) |
| Protocol | Without a lease, each change that is passed on takes one more call between peers, and each node calls up to 64 others 2.5 times a second | [frozen_router](bugs/frozen_router.md) |
| Protocol | Clients get a 422 for another request under a used key, a 400 for a condition that would be ignored, and a 413 for what can never fit | [reused_key](bugs/reused_key.md), [condition_beside_filter](bugs/condition_beside_filter.md), [too_large_gets_429](bugs/too_large_gets_429.md) |
| Availability | The asynchronous Python SDK needs a key to delete one name twice in five minutes. Forwarded requests have a new optional field | [async_delete_applied_twice](bugs/async_delete_applied_twice.md) |
| Availability | An import stops, and says where to go on, if two nodes die while they have one of its batches | [import_resend_passes_the_gap](bugs/import_resend_passes_the_gap.md) |
| Availability | An import stops if a batch proves too large after an attempt at it has failed | [import_splits_a_batch_in_doubt](bugs/import_splits_a_batch_in_doubt.md) |
| Availability | An import of CSV needs `--schema` for a number such as `12.50`, even if the namespace has the attribute | [import_second_csv_changes_values](bugs/import_second_csv_changes_values.md) |
| Limit | Without a lease, about 55 busy nodes on S3 (an estimate, from 5,500 reads a second of one key) | [frozen_clock](bugs/frozen_clock.md) |
| Limit | 11,000 SDK writes a second in a namespace, and about 4,000 for a key on a node of 1 GiB | [resend_after_lost_reply](bugs/resend_after_lost_reply.md), [receipts_fill_memory](bugs/receipts_fill_memory.md) |
| Limit | For five minutes after a takeover, receipts can take a whole pool beside those that were inherited, until memory is tight | [inherited_receipts_crowd](bugs/inherited_receipts_crowd.md) |
| Limit | On a node that has inherited over two pools of receipts, the resends of a key that is over its share get a 429 | [inherited_receipts_fill_memory](bugs/inherited_receipts_fill_memory.md) |
| Limit | One write adds at most 1 GiB to the backlog, and its body must come within four minutes | [entry_over_4_gib](bugs/entry_over_4_gib.md), [slow_upload_outlasts_key](bugs/slow_upload_outlasts_key.md) |
| Limit | A number has at most 10,000 characters, and a query's token 1 KiB. Patterns that ignore case, and growth under NFKC, are bounded | [long_number](bugs/long_number.md), [long_strings_fill_memory](bugs/long_strings_fill_memory.md), [costly_pattern](bugs/costly_pattern.md), [one_write_poisons](bugs/one_write_poisons.md) |
| Limit | A row's strings have at most 64 MiB and 2,097,152 different words, and a write is at most an eighth of the smallest indexer's memory. A first text index takes about five times as many jobs, and fewer folds of text run at once | [distinct_words_outgrow_a_fold](bugs/distinct_words_outgrow_a_fold.md) |
| Limit | A backlog that its new owner cannot hold is set aside. Messages that are arriving from peers are bounded | [takeover_of_many_backlogs](bugs/takeover_of_many_backlogs.md), [arriving_messages_fill_memory](bugs/arriving_messages_fill_memory.md) |
| Limit | Ties, selected ids, requests of over 8 KiB and crowds of forwarded ones are charged, and so can get a 413 or a 429. The time that this takes was not measured | [ties_fill_memory](bugs/ties_fill_memory.md), [selected_ids_fill_memory](bugs/selected_ids_fill_memory.md), [unfinished_requests_fill_memory](bugs/unfinished_requests_fill_memory.md), [forwarded_crowd_fills_memory](bugs/forwarded_crowd_fills_memory.md) |
| Limit | Filters' sets of rows, and blocks that a query pins beyond its turn, are charged. A score of long integers takes two to three times the CPU | [filter_sets_fill_memory](bugs/filter_sets_fill_memory.md), [pinned_blocks_fill_memory](bugs/pinned_blocks_fill_memory.md), [long_scores_refused](bugs/long_scores_refused.md) |
| Limit | A node of 1 GiB has 682 reads of records under way, where it had 1,792, and a very large read takes more round trips. While memory is tight, queries are charged for nearly all that they pin | [scattered_reads_fill_memory](bugs/scattered_reads_fill_memory.md) |
| Limit | That is now 224 reads of records and 128 of blocks on 1 GiB, and nodes of up to 6 GiB have fewer than before. Under 2 GiB a large cold search takes two to eight times the round trips. Under 1 GiB the pools are smaller, and under 200 MiB a node does not start | [small_nodes_pass_their_limit](bugs/small_nodes_pass_their_limit.md), [scattered_reads_fill_memory](bugs/scattered_reads_fill_memory.md) |
| Limit | A node with an empty cache is short of memory sooner. Very long strings and highlights are charged more, and a partial write by filter does fewer rows on a small node | [cache_fills_a_full_node](bugs/cache_fills_a_full_node.md), [errors_quote_long_strings](bugs/errors_quote_long_strings.md), [highlights_copy_the_score](bugs/highlights_copy_the_score.md), [partial_write_too_large](bugs/partial_write_too_large.md) |
| Limit | Deep pages over many segments, and long shortlists, are charged more. An overfull pool of backlogs spares modest keys only until about 16 have their part | [uncharged_lists_add_up](bugs/uncharged_lists_add_up.md), [modest_keys_fill_the_node](bugs/modest_keys_fill_the_node.md) |
| Time | A merge can be begun again when a smaller indexer joins | [job_outgrows_a_late_indexer](bugs/job_outgrows_a_late_indexer.md) |
| Requests | A commit or an opening reads uncached ids a window at a time, in more round trips, and large ones take turns | [scattered_ids_fill_memory](bugs/scattered_ids_fill_memory.md) |
| Limit | More counts against a key's memory. A small node takes fewer connections. A query that has waited 2 s for its turn at the bucket gets a 429 | [greedy_query](bugs/greedy_query.md), [strangers](bugs/strangers.md), [cold_queue_never_drains](bugs/cold_queue_never_drains.md) |
| Time | A purge on request waits for long queries that read the deleted rows, for up to 225 s by default | [slow_query_beside_a_stop](bugs/slow_query_beside_a_stop.md) |
| Availability | An outage of just over 3 s fails the reads that are under way | [reads_wait_into_an_outage](bugs/reads_wait_into_an_outage.md) |
| Requests | Up to eight nodes are told that a resend was served, where four were, and one that misses it is told again | [witness_misses_acquittal](bugs/witness_misses_acquittal.md) |
| Availability | A job that keeps being lost waits until some indexer has lived as long as its pause, and one restart no longer ends a long pause | [two_deadly_jobs](bugs/two_deadly_jobs.md) |
| Availability | A process that keeps receiving segments but cannot read the roster is evicted up to 8 s later. Reads that are cut off on a narrow link start again | [narrow_link_ends_lease](bugs/narrow_link_ends_lease.md) |
| Requests | A top-10 query with its index in memory and its rows in the bucket makes about 94 GETs of segments, where it made 15. That is the mean of 50 queries at `9fc89dfd`, on 130,000 generated rows of 768 dimensions | [The measurement](promise-checks.md#checked-by-hand-again) |
| Requests | Without a lease, a busy node reads the roster up to 100 times a second, where it made five reads | [frozen_clock](bugs/frozen_clock.md) |
| Requests | While requests wait for a proof, a node reads the roster's floor as often as the roster. That is a new object | [old_roster](bugs/old_roster.md) |
| Requests | A change that changes nothing reads the pulse and the roster, and a change of the head reads the roster, with a lease too | [unconfirmed_answers](bugs/unconfirmed_answers.md) |
| Requests | After a pause or an outage of over 0.8 s, or the loss of the roster's floor, the next request to each open namespace waits for two GETs | [old_roster](bugs/old_roster.md) |
| Requests | A follower's probe, and an owner's look at its head, also read the pulse. Each probe makes 55 more GETs beyond the end of the log, and probes overlap 90 ms apart, where it was 25. A busy follower that probes makes over 900 reads a second, and its median rose by 30-40 ms. Without a lease a probe reads the head, the floor and the pulse twice | [lost_last_entry](bugs/lost_last_entry.md), [probe_slowed_by_a_gap](bugs/probe_slowed_by_a_gap.md), [stale_on_an_old_copy](bugs/stale_on_an_old_copy.md), [probe_ends_too_soon](bugs/probe_ends_too_soon.md) |
| Requests | One PUT a second for each process's pulse | [endpoint_leads_to_copy](bugs/endpoint_leads_to_copy.md) |
| Requests | Up to one PUT in each round trip for the floor of each namespace that is being written, and up to one GET of the pulse for each entry. With a lease too, a node reads the roster up to 100 times a second while writes wait. A claim makes two more GETs and a PUT, and a takeover 26 more GETs in each round trip | [wrong_head](bugs/wrong_head.md), [lost_middle_entry](bugs/lost_middle_entry.md) |
| Requests | Each fold of SDK writes stores an object of receipts, whose expiry swaps the head. A keyed or resent refusal takes a PUT | [resend_after_lost_reply](bugs/resend_after_lost_reply.md), [late_attempt_without_receipt](bugs/late_attempt_without_receipt.md) |
| Requests | A node calls every other when it joins again or exits | [innocent_resend_refused](bugs/innocent_resend_refused.md) |
| Requests | Two listings every half hour, with two reads for each namespace that has changed, and twice a day for all | [late_put_stays](bugs/late_put_stays.md) |
| Requests | Opening a namespace makes one more GET, a first claim one more PUT, and the list call a third listing. A copy swaps its source's head twice, which adds a round trip | [missing_head](bugs/missing_head.md), [source_deleted_during_copy](bugs/source_deleted_during_copy.md) |
| Requests | A listing for orphans reads one more entry for each epoch that has entries which its owner did not replay | [later_entries_collected](bugs/later_entries_collected.md) |
| Requests | An owner that deletes anything which it inherited first makes one listing and a few GETs, in the background | [old_head_gets_objects_collected](bugs/old_head_gets_objects_collected.md) |
| Availability | After a creation, a deletion or a copy, queries wait for the floor, and fail while it cannot be raised. So does metadata after a change of settings | [shown_ahead_of_the_floor](bugs/shown_ahead_of_the_floor.md) |
| Limit | A copy whose source was deleted can begin again for at most half an hour | [abandoned_copies_keep_a_spare](bugs/abandoned_copies_keep_a_spare.md) |
| Requests | The deletion of a namespace with unindexed writes takes one more round trip, to read the last entry of each epoch | [foreign_head_over_one_entry](bugs/foreign_head_over_one_entry.md) |
| Requests | On Azure and Google, the batches of a large deletion follow one another, where up to four or ten ran at once. The time that this adds was not measured | [large_deletions_time_out](bugs/large_deletions_time_out.md) |
| Availability | Deleting a namespace that is damaged or set aside takes a listing and a read of its backlog, and gets a 503 for up to five minutes if those fail | [deletion_forgets_receipts](bugs/deletion_forgets_receipts.md) |
| Availability | For up to five minutes after a deletion that could not keep every receipt, resends get a final 503. If they did not fit its node, so do changes with a key and no retry count | [deletion_forgets_receipts](bugs/deletion_forgets_receipts.md) |
| Limit | After a small node has deleted a namespace that it could not load, a resend whose answer did not fit is told that its outcome is unknown | [deletion_outgrows_node](bugs/deletion_outgrows_node.md) |
| Requests | A GET and a PUT in each hour that has dead pulses | [sleeper_loses_its_pulse](bugs/sleeper_loses_its_pulse.md) |
| Availability | A deletion no longer excuses a foreign entry that it did not see, once its node has stopped in good order | [copy_deletes_our_entries](bugs/copy_deletes_our_entries.md) |
| Availability | If a seal is lost, a deposed owner writes in its place, and the namespace moves again before that entry is collected, it needs the manual repair | [entries_behind_a_copys_seal](bugs/entries_behind_a_copys_seal.md) |
| Availability | A query that a follower lacks a text index for goes on to the owner, and waits if that is away | [follower_of_other_build_gives_409](bugs/follower_of_other_build_gives_409.md) |
| Requests | A claim makes one more GET, beside its swap | [wrong_head](bugs/wrong_head.md) |
| Requests | While deletions fail, a collector's pass makes up to 32 failed calls where it made one | [one_key_holds_up_collection](bugs/one_key_holds_up_collection.md) |
| Requests | On S3 and Google, a read of an empty object takes a listing too. So does the PUT of a marker, if the store names no digest | [blank_page_is_damage](bugs/blank_page_is_damage.md) |
| Requests | A copy reads all that it has copied. An upload in parts takes one more GET, and so does every PUT to a store that names no digest | [damaged_copy](bugs/damaged_copy.md), [forged_200](bugs/forged_200.md) |
| Time | After a pause of a second, queries wait a few round trips for peers to vouch for the store, or two seconds if one is silent or the bucket refuses writes | [stale_query_during_inquiry](bugs/stale_query_during_inquiry.md) |
| Time | A process that refuses connections is evicted after its last witness has replied, which is up to 250 ms later if one is silent | [refused_witness_evicts_node](bugs/refused_witness_evicts_node.md) |
| Availability | Indexers no longer evict the last nodes. If all have died, a node of another name does, about 3 s after it starts. Until then each indexer reads the roster's floor 2.5 times a second | [indexers_evict_all_nodes](bugs/indexers_evict_all_nodes.md) |
| Requests | An evicted node that no node answers sends indexers up to three pings and nine indirect pings, about twice a second | [survivor_waits_out_back_off](bugs/survivor_waits_out_back_off.md) |
| Availability | Where no third node reaches both, a link between two nodes that is silent for 2 s costs one of them its place, as it always did without an indexer | [indexer_witness_blocks_failover](bugs/indexer_witness_blocks_failover.md) |
| Time | While a link is cut, each call of a copy and each job waits 250 ms, and then goes through a third member in a new message | [cut_link_stops_copies](bugs/cut_link_stops_copies.md), [cut_link_stops_indexing](bugs/cut_link_stops_indexing.md) |

## The monthly price

**These are estimates,** from the figures of `51ff9eaa`, for [the reference deployment](reference-deployment.md) and at its prices: one PUT a second is $13 a month, and one GET a second $1.04.

| | Default | `--lease 1s` |
|---|--:|--:|
| Before the corrections, with a lease | $14,800 | $14,800 |
| Pulses of 11 processes | $140 | $140 |
| Two more PUTs for each of 20 lone writes a second, as the counts above suggest, and 6.5 a second for the steady writer's floor | $600 | $600 |
| Reads of pulses, for 42 entries a second | $40 | $40 |
| Receipts: two PUTs for each lone write, if an SDK sends it | $520 | $520 |
| Five claims a second, and the search for stray objects | $120 | $120 |
| The roster: 95 more GETs a second on nine nodes, or with a lease about 310 in all for writes | $890 | $320 |
| The roster's floor: about as many again | $930 | $320 |
| **In all, on nine nodes** | **about $18,000** | **about $16,900** |
| Each further node, with its requests | $1,220 | $1,010 |
| If queries go to namespaces of the mean size: 9-17 nodes | $18,000-27,800 | $16,900-25,000 |
| If every query goes to a namespace of a million rows: 18-56 nodes, or 15-56 with a lease | $29,000-75,300 | $23,000-64,400 |

The runs above made about 200 more PUTs a second for 100 scattered writes, and about 200 more GETs a second on each node. They were not counted by kind, so the rows for PUTs and for receipts may overlap.

The mean namespace has 133,000 rows of 768 dimensions, which have not been measured again. The low ends take the factors measured for a whole query at 128 dimensions: by default 2.2 there and 4.7 at a million rows, and with a lease 1.8 and 4.0.
The high ends take those of the search alone, 1.5 and 5, double them for the loss of signs and corrections, and add half for the greatest effort, which makes 4.5 and 15.
Applied to all of a query's CPU but its forwarding, they call by default for 134-269 cores and 281-884, and with a lease for 111-269 and 240-884, where the load called for 64. Memory already calls for nine nodes of 16 cores.
The further rows that a search reads from the drive are not priced, and 56 nodes are about the most that can do without a lease. None of this has been run.
