# Bugs found by the checks

Each with how it was found and the test that fails without its fix. A seed replays only on the code
that it ran on, so the regression tests are staged stories. Unless a row says otherwise, they are in
`testing/simulation/tests/scenarios/regressions.rs`.

| Bug | Harm | Found by | Regression test |
|---|---|---|---|
| Every owner starts the receipts' window afresh, and one that a sweep had sent released the namespace long before its end. | After a crash, a namespace that had seen an `Idempotency-Key` was claimed and released by every sweep, for ever. | Simulation: chores never ended, in most of the first 48 seeds | `receipts_expire_though_no_owner_stays_for_their_window` |
| The first fix for that kept the sweep's owner for the whole window, and a sweep skipped what it had no room for. | Namespaces late in the alphabet waited minutes, or for ever, to be purged. A node now remembers when it first saw the receipts, and a sweep waits for room. | Simulation: 1 of 2,000 seeds | `receipts_that_have_yet_to_expire_hold_up_no_other_namespaces_sweep` |
| `.dockerignore` left out `testing/`, without which Cargo cannot load the workspace. | The image could not be built at all. | Running the Dockerfile's command on only the files that Docker is given | `test_docker_is_given_all_that_the_images_build_needs`, in `tests/package` |
| A change that finds no namespace was answered without a look at the receipts. | A resent patch reported 0 rows, and a resent deletion 404, though the first attempt had been applied. | Simulation: a duplicate's answer differed, in 2 of the first 48 seeds | `a_resent_change_gets_its_first_answer_after_its_namespace_is_deleted` |
| On a node at its limit of open namespaces, one opened by a sweep ranked last and was released within a second. | A busy node never indexed or purged what a lost node had left, and claimed it again at every sweep. | Simulation: 2 of 120 seeds ran through hundreds of epochs | `a_node_that_is_full_of_namespaces_in_use_still_sweeps` |
| A copy whose destination was released and swept while an indexer worked found its own output gone. | A 500 that reported damage where there was none. | Simulation: 1 of 400 seeds | `a_copy_whose_output_is_collected_tries_again` |
| Nothing bounded the blocks that concurrent queries pin. | Overloaded on data larger than its cache, a node took ten times its memory limit, and its writes waited for seconds. | A benchmark with a 256 MiB cache ([memory.md](memory.md)) | `newcomers_wait_while_earlier_queries_fill_the_limit` in `crates/namespace/src/pins.rs` covers the bound; only that benchmark covers its use |
| A resent copy checked for a receipt only before asking the source's owner, while its first attempt was still running. | A 400, which promises that nothing was applied, for a copy that was. | Simulation: 1 of 2,000 seeds | `a_resent_copy_is_not_refused_for_the_documents_of_its_own_first_attempt` |
| A code's error was taken to be spread over the padded dimensions, though a short vector's lies in few. | ANN over a few dozen 4-d rows, meant to be exact, sometimes missed the nearest. Within the recall promise. | Simulation: 1 of 500 seeds | `an_approximate_search_of_few_short_vectors_is_exact_too`, in `crates/search` |
| A conditional write or patch that outlasted the grace period found its segments collected. Queries allowed for that; writes did not. | A 500 that reported damage where there was none. | Simulation: 6 of 5,000 seeds | `a_write_that_outlasts_the_segments_it_reads_tries_again` |
| An owner that was superseded while it replayed took its successor's collection for damage, and told a writer so without a proof of freshness. | A 500 that reported damage where there was none. | Simulation: 1 of about 1,500 seeds | `an_owner_that_may_be_stale_refuses_a_write_rather_than_report_damage` |
| A search that was waiting for a shared pass stayed in the queue after its query had gone, until the next pass. | If the tail was then indexed, no pass came, and the search's snapshot (a large tail) stayed in memory for as long as the namespace was open. | Reading the code; never observed | `an_abandoned_search_lets_go_of_its_snapshot_without_a_pass` in `crates/namespace/src/replica/shared_scan.rs` covers the dropping, but not housekeeping's call to it |
| A partial sum of floats could overflow though the whole sum was in range. | `Sum` over values near the largest float, such as sentinels of both signs, gave the largest float or the least, depending on the order of the rows. | Reading the code | `a_sum_survives_partial_sums_beyond_the_range_of_floats`, in `crates/search` |
| A query was planned on an async thread, however long its filter. | An `In` of two million values under 31 `And`s, which is within the limits, took 10 s to plan (a test build), and held up that thread's other tasks. Long filters are now planned on the query threads. | Reading the code | `planning_is_forecast_to_be_slow_for_a_list_that_is_long_or_deeply_nested` in `crates/search` covers the forecast; no test covers its use |
| A full port closed only connections that had been idle for a second, and a request that needs no key counted as use. | With no key, a caller that asked for `/livez` on enough connections kept out every new client and peer. | Reading the code | `strangers_that_keep_asking_cannot_keep_a_full_port`, in `crates/server` |
| An empty prefix was accepted, and every name starts with it. | `freshet key --prefix "$UNSET"` made a key to every tenant's namespaces. | Reading the code | `an_empty_prefix_is_refused_rather_than_taken_for_every_namespace`, in `crates/server` |
| An entry of the key file with no `prefixes` reached every namespace, and nothing tied a key's hash to its rights. | A file that was cut short, or lost a line, let one tenant read all the others. A longer gap could give a key its neighbour's rights ([access.md](access.md)). | Independent testing | `a_key_file_cut_at_any_byte_or_missing_any_line_widens_no_key` and `a_gap_or_a_wrong_bit_anywhere_in_a_key_file_widens_no_key`, in `crates/server` |
| Reading `/metrics` took an admin key, and the chart gave Prometheus the master key. | Whoever could read Prometheus's configuration could read or delete any namespace. | Independent review | `a_metrics_key_reads_the_metrics_and_nothing_else`, in `crates/freshet`; `test_the_charts_containers_form_a_cluster_and_stop_cleanly`, in `tests/deploy` |
| The development bucket and a keyless node trusted whatever reached loopback, and their files were open to all. | Any web page could write to a keyless node, and by DNS rebinding read all of the bucket. So could any other user of the machine. | Independent testing | The four tests of `crates/freshet/tests/cluster/neighbours.rs` |
| A segment that kept no tombstones was taken for its namespace's oldest. In a namespace that only grows, that is every segment. | A cold open fetched every segment of up to 40 MiB whole, where 8 MiB was meant. The node that opens a namespace now decides, since it knows the order. | Review | `a_middling_segment_is_not_all_front_merely_because_it_keeps_no_tombstones` in `crates/search`, and `beyond_the_allowance_only_a_small_oldest_segment_is_read_whole` in `crates/namespace` |
| A new owner kept every inherited receipt for five more minutes, beside its own. | At 4,000 keyed batches a second, one orderly restart filled the table of receipts, and every write got a 429 for 78 s. Receipts now expire by [the namespace's age](late-duplicates.md#when-receipts-expire). | A staged run at the reference rate | `keyed_writes_at_the_reference_rate_survive_a_handover` and `a_key_is_remembered_for_a_day_and_little_longer_however_owners_change`, in `receipts.rs` |
| An attempt that an SDK had abandoned could be applied after its resend. | A deleted row or an overwritten value came back. The SDKs' retry count now [stops the common case](late-duplicates.md#using-the-sdks-retry-count). | Fault runs on real machines, twice, with a client that sent no header, for which it stays open | `a_row_deleted_after_a_resend_stays_deleted` in `resends.rs`, and `tests/clients/resends` with the official SDKs |
| The recall endpoint searched for stored rows, and counted each row and its copies among the answers. It also let a tie for last place stand in for a nearer row. | It reported 1.00 on data with copies, where real queries got 0.67. | Independent testing | `the_recall_endpoint_leaves_out_a_sampled_row_and_its_copies_but_nothing_for_a_query` in `crates/freshet`, and `a_tie_for_last_place_is_no_miss_and_hides_none` in `crates/namespace` |
| A copy counted as use of its destination only when one of its jobs began. | A copy whose jobs took longer than `--idle-release` had its destination released under it, and so did every resend. Shedding could do the same. | Simulation, with limited bandwidth: 1 of 500 seeds | `a_namespace_is_not_released_as_idle_while_a_copy_into_it_runs` |
| A sweep looked once and deleted the marker, so a segment or log entry that landed afterwards was never found. | Deleted rows stayed in the bucket for ever: 1.8 GiB outlived a deleted namespace. | Independent testing, and 2 of 22,000 seeds | `an_indexer_that_uploads_an_hour_late_and_dies_leaves_nothing` and the four after it, in `purging.rs` |
| A sweep left a namespace to the live node that its head named, though that node had given it up and was not preferred for it. | Its deleted rows stayed until a client asked for it. | Independent testing | `rows_are_purged_though_the_head_names_a_live_node_that_gave_the_namespace_up`, in `purging.rs` |
| Each new owner started the wait before a purge afresh. | Owners that changed every few minutes put the purge off for ever. | Reading the code, after 2 of 80 purges were late under constant faults | `owners_that_keep_dying_do_not_put_the_purge_off`, in `purging.rs` |
| On a full node, a sweep's visit failed while the inherited tail was unindexed, and each namespace held the one spare place for ten seconds. | Purges missed the deadline. | Simulation, once it checked the deadline: seed 43 of the first 200 | `a_full_node_purges_what_it_inherits_by_the_deadline`, in `purging.rs` |
| The fix for late PUTs made an evicted owner ask for a proof for two minutes while it held the head's lock, and a sweep waited for that lock. | All of that node's sweeps stopped for two minutes. | Simulation: 2 of 6,000 seeds | `a_deletion_that_an_eviction_interrupts_does_not_hold_up_the_sweep`, in `purging.rs` |
| Nothing tied a roster to its location ([locations.md](locations.md)). | A node started on a copy of the bucket joined the original cluster, which lost acknowledged writes and obeyed deletions sent to the copy. | Independent testing | The five tests of copies in `crates/freshet/tests/cluster/location.rs` |
| Any process that found no roster created a cluster. | A mistyped prefix gave an empty database that reported ready. | Independent testing | `a_mistyped_prefix_is_an_error_that_says_what_to_run`, in `crates/freshet` |
| Any 404 passed for an absent key. | Behind a gateway with no route, a delete was acknowledged and the row survived. | Independent testing | `a_gateways_404_is_not_a_missing_namespace`, in `crates/freshet` |
| Any 200 with an ETag passed for a saved PUT, any HTML page for an empty listing, and any 409 or 412 for a refusal. | Behind a maintenance page, an acknowledged write was lost. | Looking for the rest of the class above | `a_maintenance_page_is_not_a_saved_write` and `no_forged_reply_settles_any_request`, in `crates/freshet` |
| A router hung up the moment it learned that its callee was evicted, though a live callee was about to reply. | A write that was refused with a 429 was reported as of unknown outcome. | Simulation: 3 of 200 seeds of the test | `writers_at_the_backlog_limit_are_refused_at_once_before_and_after_a_takeover`, though only on some seeds |
| Evicted members that nobody could hear returned too often. | A split that the smaller side won changed the roster over 40 times in two minutes. | Simulation: 39 of 300 seeds of the test | `the_two_sides_of_a_split_do_not_churn_and_reunite`, though only on some seeds |
| Evicted members on one side of a split followed each other back into the roster. | Six swaps for each futile return, and now and then the sides changed places. | Simulation: 2 of 600 seeds of the same test | `the_losers_of_a_split_seldom_return_together`, in `testing/simulation/tests/membership` |
| How far a search went was measured on stored rows, whose neighbours were their own copies, and copies counted as evidence that it had gone far enough. | With ten copies of each passage, recall was 0.72 warm and 0.66 cold, and over a quarter of queries got nothing right ([the new rule](fitted-stopping-rule.md)). | Searching real passages with copies added | `recall_holds_when_every_passage_has_a_dozen_copies`, in `crates/vector` |
| The clusters of all segments were ranked together by their centroids' distances. | A row indexed among a bulk import on another subject is far from its own centroid, so a search by its own vector could end before it reached that cluster. | Searching for each row after it was indexed | `a_row_that_was_indexed_among_an_import_on_another_subject_is_found_by_its_own_vector`, in `crates/vector` |
| The shortlist was cut at about a thousand rows, even when codes could not tell them apart. | Dense points in few dimensions lost neighbours, and paging through identical vectors repeated some rows and skipped others. | Searching points on a map, and paging | `recall_holds_for_points_that_are_closer_together_than_codes_can_tell`, `thousands_of_identical_rows_all_tie` and `paging_through_identical_vectors_neither_repeats_nor_skips`, in `crates/vector` and `crates/search` |
| A row with a very doubtful estimate could push nearer rows, whose estimates were good, off the shortlist. | Far from tight groups of very different sizes, recall at top 1 fell to 0.71-0.80. | `freshet bench recall`, on unequal clusters | `recall_holds_far_from_tight_groups_of_very_different_sizes`, in `crates/vector` |
| A second copy of a handover's `Prepare` could be promoted under the head that confirmed the first. | None yet, since the transport never repeats a call. With one that did, a successor that gave up and reopened would lose acknowledged writes from its answers. | Model checking | `a_repeated_prepare_does_not_bring_back_the_state_of_the_handover`, in `moves.rs` |
| A merge was split into as many shares as its memory called for, even when one row took most of that. | With a huge row and tiny indexers, a purge became 200 jobs and missed its deadline. | The simulation, before the change was landed | `one_huge_row_does_not_multiply_the_shares`, in `crates/search` |
| With groups of centroids, only the nearest few groups of a segment were sure to be opened. | A stray row in a distant, wide cluster was not found by its own vector. | A test written for the change, before it was landed | `a_stray_row_is_found_by_its_own_vector_though_another_segment_is_full_of_its_neighbours`, in `crates/vector` |
| The walk that large segments share counted an answer's sources as if they lay in one segment, and trusted chances fitted to far fewer clusters. | Recall of 0.84-0.88 on 16 million rows in 16 segments. | The search benchmark, at that size | `an_answer_that_is_spread_over_segments_counts_for_less`, in `crates/vector`, for the first cause. The second takes millions of rows to show: [large-namespaces.md](large-namespaces.md) has the command |
| The cache disk reused its oldest space, whether or not that held live data. | Writes to one namespace sent the others' queries to the bucket, for good. | Measuring beyond memory | `writes_that_turn_the_disk_over_five_times_evict_nothing_that_is_live`, in `crates/cache` |
| A query that had queued for the bucket stayed in the queue after its rows were cached. | An empty node under heavy load answered late, or not at all, for seconds after it was warm. | Starting a node under the headline load | `queries_that_queue_for_the_bucket_leave_the_queue_once_their_rows_are_cached`, in `crates/cache` |
| Rows that a rehearsal had read were thrown away. | The first query after a takeover took one more round trip. | Reading the code | `only_a_rehearsal_keeps_and_shares_rows_from_the_bucket`, in `crates/cache` |
| A follower that was promoted while it still held collected segments took their loss for damage. | A sound namespace answered 500 until it was next released. | Simulation, with a tiny cache, no disk and no grace period | `a_follower_that_takes_over_with_collected_segments_loads_afresh`, in `followers.rs` |
| A checkpoint could be published while entries whose effects it held were still in the log. | None seen. A follower that answered from such a head before it had those entries would have had neither version of an overwritten row. | Reading the followers' code | `a_checkpoint_waits_until_the_tail_that_it_saw_is_indexed`, in `crates/namespace`; publishing also asserts it |
| A follower had to append entries to its old segments before it could take up new ones. | Once the old ones were collected and not cached, it forwarded every query until a later fold passed it. | Simulation, with a tiny cache, no disk and no grace period | `a_follower_whose_segments_were_collected_before_it_could_catch_up_starts_afresh`, in `followers.rs` |
| Without a lease, every answer to a follower's question was slow enough to start a probe, and questions went one at a time. | 292 needless reads a second, and a median of 211 ms where the owner's is 141. | Measuring for [the journal](replicas.md) | `only_probing_reads_the_bucket_and_queries_share_those_reads`, in `followers.rs` |
| Clusters narrower than the rounding of their centroids all showed the same cosine, so a search was sure too soon that it had seen enough of them. | Among dense points of few dimensions, 3 to 6 rows in 1,000 were not found by their own vectors. | `freshet bench recall --only dimensions-2` | `a_point_in_a_town_is_found_by_its_own_vector` and `a_point_in_a_town_of_many_groups_is_found_by_its_own_vector`, in `crates/vector` |
| A copy was cancelled with its request, and each resend started it again. | A copy that needed longer than its client waited, or than 55 s, could never finish. The segments that an attempt has built are now kept for 10 s, for its resend. | Simulation: 2 of 40,000 seeds, once indexers could be tiny | `a_copy_that_takes_longer_than_its_client_waits_is_finished_by_resends` |
| The first entry of a burst was sent beside the owner's marker, so it could land without one. | If the owner then died or was evicted and no request followed, no sweep found the unacknowledged entry, and it was neither indexed nor collected. | Simulation, in one seed of 100,000 | `an_owner_that_dies_before_its_marker_is_saved_leaves_no_entry_behind`, in `purging.rs` |
| The first fix for that judged a cluster by its outer radius, which one outlying row makes wide. | Two of 14 seeds still missed 2 and 3 rows of 1,961. | The same benchmark, at more seeds | `a_cluster_in_a_town_is_blurred_though_it_has_an_outlying_farm`, in `crates/vector` |
| Once writes had stopped, split merges started on runs that other merges cut short, and took places ahead of overdue purges. | With one small indexer the same rows were rewritten several times. Deleted rows left in time, but a merge still held second copies of live rows at the purge deadline. | Simulation, in one seed of 80,000 | `once_writes_stop_a_split_merge_waits_for_running_merges_and_a_purge_does_not`, in `crates/namespace` |
| A router resent a keyed write after a broken connection, and passed on the reply that it had found no namespace. That leaves no receipt, and the first attempt was still in the network. | A client that sent one request, and was told that it deleted nothing, lost two rows that were written a second later. Such a resend now leaves a receipt. | Simulation: 1 of 280,000 seeds | `a_resend_that_finds_no_namespace_stops_the_attempt_before_it`, in `crates/server/tests/routing.rs` |
| A follower went by the roster's lease, where an owner takes the lesser of that and its own. | In a cluster that was restarted with `--lease 0`, a follower whose clock froze returned a deleted row, and healthy followers probed all the time. | Independent testing | `a_frozen_follower_is_never_stale_in_a_cluster_that_gave_its_lease_up_later`, in `followers.rs` |
| A follower kept an announced segment until a head named it, though it might have skipped the only head that did. | Deleted rows stayed on its cache disk for as long as the namespace was quiet. | Independent testing | `deleted_rows_leave_the_disk_of_a_follower_that_skipped_heads` and the test after it, in `followers.rs` |
| A claim and `verify` took the first empty slot for the end of the log, though the head showed that more had been applied. A claim also ignored what a seal shows. | In a copy of a live bucket, a deleted row was back and an acknowledged one was gone, and `verify` said "sound". | Independent testing | `a_log_that_ends_before_its_head_says_is_damaged_until_it_is_restored`, in `crates/freshet` |
| A token filter without tokens matched every row that had the attribute, and a word of 40 characters gives no token. | A delete by one SHA-1 emptied the namespace. Such a filter now matches nothing, and a write refuses any text that loses a token for its length. | A trial on legal text | `a_write_cannot_be_filtered_by_a_text_that_loses_its_tokens`, in `crates/api` |
| The key file was applied whole or not at all. | After one mistaken edit no key could be revoked, and no metric showed it. | Editing the file by hand under a running node | `an_unsound_entry_loses_its_key_and_holds_up_no_other_edit`, in `crates/server` |
| Base64 in a reply always packed `f32`. | A client that decodes an `f16` vector as turbopuffer sends it got twice as many numbers, all wrong. | A trial by a turbopuffer user | `base64_packs_a_vectors_own_element_type`, in `crates/api` |
| A copy rebuilt every segment on the indexers, and each resend rebuilt those that the source had merged since ([copies.md](copies.md)). | A copy of a namespace that kept changing might never finish, and nor could one with a segment that took over 55 s to build. | Simulation: 3 of 200,000 seeds; independent testing | `a_copy_keeps_its_snapshot_while_the_source_is_merged_and_purged`, in `copies.rs` |
| A large segment's centroids were grouped after its rows had been placed, so nothing tied a row to the groups that its own search opens. | About 1 row in 200 was not first for its own vector, and up to 4 in 980 beside thousands of near copies. | Independent testing | `every_row_is_found_by_its_own_vector`, in `crates/vector` |
| Each of up to sixteen overlapping probes downloaded, decoded and indexed every entry in doubt, even those that had been fed ([the fix](replicas.md#probes-share-the-entries-in-doubt)). | When an owner died during a bulk load, a follower took 2 GiB for 80 MiB of log. | Independent testing | `probes_do_not_download_the_entries_that_were_fed` and `probes_download_the_other_entries_once`, in `followers.rs` |
| A pinned namespace counted as just used, also when a node had too many open. | Idle pinned namespaces had a busy neighbour released every second, and its p99 went from 6 to 686 ms. | Independent testing | `idle_pinned_namespaces_stay_open_but_do_not_push_a_busy_one_out` |
| A plain-text page or a 204 passed for an object if it had a strong ETag. | While a proxy sent those, requests got a 500 for damage where a 503 was meant. | Independent testing | `no_forged_reply_settles_any_request`, in `crates/freshet` |
| A node's allocator asked for huge pages, and any thread could be the first to touch one ([memory.md](memory.md#huge-pages)). | Threads that serve connections stalled for 3-38 ms whenever memory grew. | A profile of the slow seconds | `a_node_with_a_large_cache_does_without_huge_pages`, in `crates/freshet` |
| A node short of cache could shed a namespace that only a sweep had opened, which released it in the middle of a merge. | The abandoned merge left a marker, so the next sweep started it again, for ever. A purge could be put off the same way. | Simulation: 1 of 32,000 seeds, as a live row stored twice | `a_namespace_that_only_a_sweep_has_opened_stays_to_finish_its_merges` |
| `ContainsNear` tried every subset of its phrases at every start. | Eight copies of a common word took 22 s of CPU on 644,000 paragraphs. | A trial on legal text | No test asserts speed. `benchmarks/against_tantivy.py` times that query, and `proximity_agrees_with_trying_every_placement`, in `crates/model`, checks the new pass |
| After a restart, queries' reads of the disk queued in front of the fill that would have ended them ([restarts.md](restarts.md)). | Under load the cluster stayed seconds behind, and refused queries. | Measuring from the first second | `more_queries_than_the_drive_can_serve_do_not_starve_the_fill_that_ends_them`, in `crates/cache` |
| Downloads kept 96 MiB in flight on any link, and one failed piece discarded its whole part. | A slow link never drained, and starved the reads of the roster. | Independent testing | `a_slow_link_carries_a_download_once_and_stays_usable` and `a_download_keeps_what_it_has_through_an_outage`, in `crates/cache` |
| A tick between the opening of a namespace and the counting of its request took it for one that only a sweep wanted. | On a full node it was released at once, and claimed again. | A scenario, once another change had moved its timing | `idle_pinned_namespaces_stay_open_but_do_not_push_a_busy_one_out`, in `regressions.rs` |
| A read of the bucket was shared by all who wanted the same contents, but tried only the keys that were known when it began. | A request got a 500 if its namespace had been deleted and copied again from the same source while an earlier read was slow. | Simulation: 2 of 48,000 seeds | `a_read_that_is_shared_goes_on_to_a_copy_that_was_made_meanwhile`, in `crates/cache` |
| The effort of a vector search was fitted to our own data. | Recall was 0.49-0.89 for rare words, and 0.88 for filtered questions on a million real chunks. | Independent testing | `a_namespace_reports_its_true_recall_and_holds_each_target`, in `crates/freshet/tests/cluster/recall.rs`; see [recall-audits.md](recall-audits.md) |
| When every node was stopping, each held its clients' requests for a successor that could not come, and waited for those before it exited. | After a SIGTERM to every process, nodes took 11-13 s to exit, and with 5 s to restart no write succeeded for 16 s. | The fault run | `nodes_that_all_stop_at_once_do_not_wait_for_requests_that_nobody_can_take` |
| An audit read its thousands of rows from the disk in one batch ([cache-disk.md](cache-disk.md#reading-on-the-querys-own-thread)). | Queries waited behind it in the drive. | The scorecard | `an_audit_of_thousands_of_rows_holds_up_no_query`, in `crates/cache` |
| A replaced claimant's slow seal landed in a slot that its successor had already folded and collected. Its sweep then took the later entries of that epoch for orphans. | **An acknowledged write was deleted** before it was folded, and the namespace was damaged. | Simulation: 1 of 100,000 seeds | `an_owner_that_has_been_replaced_deletes_nothing_beyond_its_seals`, in `regressions.rs` |
| The cache keeps the segments that were last listed for a namespace. A follower or a warming that was behind could list older ones after a handover had been prepared on the same node. | An idle new owner kept merged-away segments, with deleted rows, on its cache disk until its next merge or release. | Simulation: 6 of 100,000 seeds | `a_follower_that_was_behind_leaves_no_dead_segment_on_the_disk_of_a_new_owner`, in `caches.rs` |
| Re-ranking judged eight rows at a time against one cutoff, and a cold search's batches end at other rows than a warm one's. | Now and then the same query had a different last row cold than warm. | A test, once the effort had changed its luck | `a_further_vector_is_found_as_well_and_as_soon_as_the_first` |
| On the network threads, yielding no longer made hyper read a socket that a short read had emptied. | A write whose client had already hung up could be sequenced. | Independent review | `a_recheck_finds_a_hang_up_whose_event_nobody_has_handled` |
| A brief search's turn chose its search only when it ran, and could get a long one that had come since. | Long searches could hold every network thread, and stall writes and peers. | Independent review | Each lane now has its own queue: `a_brief_search_that_goes_on_is_stopped_and_then_kept_off_the_network_threads` |
| A merge held its share of an indexer's memory while it read directories, and while it renewed a marker that had run out in the queue. | An indexer with a queue took up to four round trips for each merge where two would do, and a tiny one took over a minute to finish an index. | Simulation: 2 of 100,000 seeds | `a_merge_that_has_waited_holds_up_the_next_for_only_two_round_trips`, in `regressions.rs` |
| Visits that waited for a place each looked for one every second, so a node's own sweeps could always get there before a peer's visit. | The peer's sweep stood still for a minute, and a log entry outlasted the purge deadline. | Simulation: seed 50059161, of 100,000 | `visits_get_a_place_in_the_order_in_which_they_began_to_wait`, in `purging.rs` |
| Namespaces that nobody had used for over a minute kept their places while a sweep queued for the one that was left. | With two places, namespaces were purged one at a time, and deleted rows outlasted the deadline. | Simulation: seed 50001563, of 100,000 | `unused_namespaces_give_their_places_to_a_sweep_that_waits`, in `purging.rs` |
| A stopping process shut its runtime down while the network threads still used its timers. | 2 of 118 orderly stops logged a panic. No data was at risk. | The independent fault run | `other_threads_can_still_use_the_timers_after_a_stop` |
| An exact search read its segments one after another. | Cold, over dozens of tiny segments, it outlasted its client at every attempt. | Simulation: seeds 90008435 and 90027694, of 100,000 | `a_cold_exact_search_takes_no_more_rounds_for_being_over_many_segments` |
| Only the start of a request counted as use of a namespace. | A search that outlasted `--idle-release` had its namespace released under it, and the next attempt began cold again. | The same seeds | `a_namespace_is_not_released_as_idle_while_a_search_of_it_runs`, in `regressions.rs` |
| Audits that had seen no miss were taken to have no variance. | At top 1, a lucky run of 18 lowered the effort too far: after a change to rare words, recall stayed under 0.9 in one run of eleven. | `benchmarks/recall_audits.py --only change` | `at_top_one_a_run_of_lucky_audits_seldom_brings_the_recall_under_its_target` |
| An audit counted a row as missed that was nearer than the one found only by rounding. | Queries halfway between two rows were reported at 0.977 for a true 1.000, and got needless effort. | `benchmarks/recall_classes.py growing` | `a_row_that_is_further_only_by_rounding_is_no_miss` |
| A replay read up to 1,024 entries at once, each with a time limit by its size. | Over 1 Gbit/s they all timed out together, and four full backlogs never opened. | A review, through a throttling proxy | `four_full_backlogs_are_read_over_one_gigabit_in_little_more_than_the_ideal_time`, in `links.rs` |
| One unanswered read discarded a whole replay. | A long replay began again after any short outage. | The same review | `a_replay_keeps_what_it_has_read_through_an_outage` |
| Only downloads obeyed the window, and a read that hung was sent again outside any budget. | On a store with too little bandwidth, reads of the roster took longer than a lease. | A run on 32 machines | `a_store_with_half_the_bandwidth_needed_costs_no_member_and_recovers_when_the_load_ends` |
| Credentials were renewed in the path of each request. | A fault of the credential service stopped every node, while their keys had five minutes left. | A review | `a_failed_renewal_stops_no_call_and_new_keys_are_used_once_they_come` |
| A 403 counted as no answer. | A wrong secret was logged as "unreachable" for a minute. | The same review | `a_wrong_secret_is_told_from_an_unreachable_bucket` |
| Nothing limited the wait for a turn at the cache disk. | With a drive that took 0.5 s, queries waited a minute, though the bucket was idle. | Reading the code | `a_slow_disk_leaves_what_it_cannot_serve_to_the_bucket` |
| A stalled cache disk was tried again every other second. | A third of all queries waited for it. | Reading the code | `a_stalled_disk_is_tried_less_and_less_often` |
| A listing walked deleted namespaces' heads with no deadline. | One request could make the bucket list for as long as there were heads. | A review | `a_listing_of_very_many_deleted_namespaces_ends_with_an_error` |
| A write built all its rows, and a query its whole reply, before any limit was checked. | A `patch_by_filter` of 109 KB, or a query of under 1 KB, killed a node. | `freshet bench hostile`: `huge_patch`, `huge_reply` | `a_small_request_for_more_than_a_key_may_hold_is_refused_and_changes_nothing` |
| The backlog counted a boolean as one byte, where it takes about a hundred. | A few accepted patches took gigabytes on whoever opened or indexed the namespace. | The same: `tiny_values` | `tiny_values_fill_a_backlog_by_their_memory_and_not_by_their_logical_bytes` |
| No work could be interrupted, and writes were served in order of arrival. | A query on 20 large rows held the network threads for 6 s after its client had left. Slow conditions made every other key's writes time out. | The same: `slow_filter`, `slow_conditions` | `work_stops_when_its_caller_leaves`, `work_that_never_ends_keeps_no_other_key_or_namespace_from_a_thread` |
| The sequencer fetched each patch's rows again, one batch at a time, even for clients that had gone. | At 100 patches a second to uncached rows, 731 of 800 timed out. | The same: `write_jam` | `patches_to_rows_in_the_bucket_wait_for_it_side_by_side` |
| Only the root control group's limit on memory was read. | Under systemd, a node sized its cache by the whole machine. | Reading | `the_limits_of_a_process_are_its_own_groups_and_all_above_it` |
| All of a node's audits had one price, and counted against no key. | One key's many new namespaces left the others almost none. | Review | `a_key_whose_namespaces_are_all_new_leaves_another_its_half_of_the_audits` |
| A damaged namespace was opened afresh every 10 s, and each opening left an epoch for all later ones to replay. | After 12 hours it cost 823,000 requests to the bucket an hour. | A staged failure | `a_damaged_namespace_is_opened_afresh_less_and_less_often` |
| A key could pin any number of replicas. | One tenant could take all of a node's places for followers. | Review | `a_key_can_pin_only_so_much_on_each_node` |
| A router with no memory asked the preferred node, which was its own after a restart, and so did every router on a node where a sweep was reading the head. | Queries to a busy namespace waited for the bucket in a rolling restart. | The scorecard, and then the test | `no_query_waits_for_the_bucket_while_every_node_restarts_in_turn` |
| A 429 from one replica was final. | Queries were refused while another replica had room. | Restarts at full load | `a_query_that_one_replica_refuses_is_answered_by_another` |
| Placement ignored health, and a detour began only when a call failed. | A node with 40% loss kept its namespaces at a p99 of 7 s. | Faults on separate machines | The scenarios in `health.rs` |
| A cold query read the ids that settle a tie at the end of its page, and only then the page. | It took one or two more round trips. | `freshet bench cold-keywords` | `a_tie_at_the_end_of_a_cold_page_costs_no_further_round` |
| A claim that failed late, on a node that followed the namespace, left the cache listing the segments of the older head that it had read. | Deleted rows stayed on that follower's cache disk until the namespace next changed. | Simulation: seed 200042238 | `a_claim_that_fails_late_leaves_no_dead_segment_on_the_disk_of_a_follower`, in `caches.rs` |
| Every merge that was lost doubled the pause of a job that was set aside, even if it had been under way before that pause began. | A few seconds of bad network stopped a namespace's merges for four minutes, past its purge deadline. | Simulation: 3 seeds in 97,000, such as 300097805 | `a_kind_of_job_that_keeps_being_lost_is_set_aside_for_ever_longer_and_the_other_goes_on`, in `schedule.rs` |
| A process that was ending proposed its own end to a roster that no longer named it as a sponsor or as sponsored. The change had no effect, so the roster's writer proposed it again without yielding. | A thread spun until the process left. The simulation has one thread, and hung. | Simulation: seed 1799568799088 | `a_process_that_no_record_names_leaves_once_its_marks_are_raised` |
