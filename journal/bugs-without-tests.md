# Open bugs that have no test

These bugs are open, and **no test in the repository shows them,** so nothing would notice if one were fixed or grew worse.
Most need real machines, a full load, an older build or a race. For others, nobody has yet written the test. Some are known only from reading the code.
A link leads to a bug's own file, which tells what has been fixed of it. [The other open bugs](bugs/README.md) each have a test that is expected to fail.

## Lost data

- `nan_in_a_filter`: An SDK sends `Eq NaN` as `Eq null`, so a delete takes every row that lacks the attribute. No server can fix it, since the bytes are the same.
- `following_lag_passes_a_minute`: After a node is lost, a following backup can lag by over a minute, and losing the bucket then loses that much. It now lists less, but [the drill](following-backups.md) has not been run again.
- `old_copy_passes_without_format_9`: Until `format-9` is on, a backup can take an old copy of the bucket for the original, if the later state was all indexed and the copy has been written since. `--keep` then removes newer backups.
- [forged_200](bugs/forged_200.md): A proxy's reply that has the store's own form is believed. No fix is possible.
- [forged_abort](bugs/forged_abort.md): A proxy's refusal that has the store's own form is believed. No fix is possible.

## Wrong answers

- [offset_pages_shift](bugs/offset_pages_shift.md): If a first `ANN` page had no `offset`, the second can repeat a row [once the node has forgotten the first](first-pages.md#what-is-left).
- [changed_since_misses_a_change](bugs/changed_since_misses_a_change.md): A poll can miss a change if the bucket loses all the last notes of a process that has gone, or on a folder if a process restarts while the clock is back.
- [stale_on_wrong_evidence](bugs/stale_on_wrong_evidence.md): A node answers from old state if the evidence of its end was wrong: after a mistaken `freshet fence`, or under `--presume-dead-after` if it is frozen together with two sponsors and their clocks. Under `--exclusive-name`, a lone node needs only its own clock to stop.
- [backup_has_write_that_is_lost](bugs/backup_has_write_that_is_lost.md): A backup can hold an unacknowledged write that the cluster never shows. It cannot tell, so it says so and exits with 1.
- `usage_falls_short`: Usage was [5.5% short](testers-of-format-8.md) in one run with pauses, which was never traced. A crash loses a minute of counts, and nobody counts an entry that lands as its owner is replaced.
- `old_holder_pages`: During an upgrade from `78f40ed8`, the part of a page that an older holder gives [is not exact](exact-pages.md).
- `read_row_keeps_old_vector_elsewhere`: A row that is read, edited and written back keeps its old text's vector if it goes under another id, or if someone has changed it since.
- `dist_changes_beside_aggregate`: Across namespaces whose times have two precisions, an aggregate beside a query shifts its `Dist` by under a millisecond, which can reorder ties.
- `listing_runs_ahead`: A listing can show a creation or a deletion before queries do.

## Security, and deleted data that stays

- [purge_is_blind](bugs/purge_is_blind.md): A purge is called done beside a stopped node's disk, versioning that no node saw, or a wrong `--soft-delete-is-off`. `freshet erase` finds no plain copy, no earlier past of a reused name, and no branch of a lost branch.
- [scores_tell_of_hidden_words](bugs/scores_tell_of_hidden_words.md): A token's holder can time its queries, and learn the names of attributes and of namespaces under its prefix.
- `customer_key_has_gaps`: Cache disks and exports are in the clear, and a stopped node keeps its files. Any key that writes can copy a namespace out from under its customer's key. Texts go to models in the clear.
- `rights_have_gaps`: A `--no-delete` key can blank every row. A background copy goes on after its key is revoked. During an upgrade, an old router shows a branch's foreign parent.
- `hold_shows_during_upgrade`: While any member is of `dae61b6f`, a token for a prefix can read a legal hold by its name.
- `hold_shows_during_import`: A legal hold is an ordinary namespace until its import has ended, so a prefix reaches it.
- `audit_has_gaps`: A crash loses the last second of records other than deletions. A query across namespaces whose client hangs up is logged without its namespaces.
- `dev_is_open_to_neighbours`: Any local user can stall `freshet dev`, or take a stopped process's port and get its keys.
- `purges_are_slow_under_faults`: A third of the purges were not done in 200 s of faults, and [one was called done with old values left](testers-after-format-6.md). [A fixed bug](bugs/replacements_keep_purge_running.md) probably explains the first. A loop of restores can still prolong a purge.
- [sweeps_fall_behind](bugs/sweeps_fall_behind.md): Beyond about 40 deleted namespaces a second, garbage stays past its deadline.

## Crashes and hangs

- `memory_by_estimate`: No tenant is charged for its open namespaces, and [no meter covers a whole job](metered-memory.md), a model's reply or a follower's catching up. Memory grows with the backlog of deleted names. A node that is short stops all its long queries.
- [steps_cannot_be_stopped](bugs/steps_cannot_be_stopped.md): Freeing a gigabyte holds a thread, and so does a load's commit while it compares the ids of its segments.
- [full_drive_stops_serve](bugs/full_drive_stops_serve.md): Changes get a 503 if another program takes every byte that is freed, or the last inode.

## Lost service while a namespace ingests quickly

- `main_job_misses_its_p99`: On 32 nodes and 51 million rows, the ingesting namespace's p99 is [1.1-4.1 s](relays.md), against an aim of 150 ms.
- `large_merge_stalls_followers`: A large merge stalls every follower, and queries wait for a second or two.
- `takeover_waits_for_a_merge`: A takeover waits for a merge's download, and no write is taken for 20 s.
- `followers_never_get_ready`: New segments starve new followers and heirs, so lost replicas are not replaced. Testers showed it as `new_follower_chases_merges` and `new_segments_starve_heirs`.
- `stop_waits_for_unready_follower`: An orderly stop then takes the whole of `--drain-limit`.
- `segments_wait_for_downloads`: Segments pile up while replicas download them.

## Other lost service

- `jitter_keeps_cut_off_node`: If the bucket's latency is uneven, a node that alone loses it is not evicted, and its writes wait 10-12 s for it to resign. Before [the verdict on a path](partial-outages.md) that took 3-6 s.
- `store_collapse`: A large cluster that saturates its store [failed 40-70% of its queries](separate-machines.md#the-collapse) for a minute. It has not been run again since the throttle.
- `zone_loss_is_slow`: When a zone was lost, queries were [slow for 14 s](separate-machines.md#a-zones-loss), and writes took 7 s.
- `doubled_load_is_not_carried`: After the load doubled, service was [whole within 20 s](recoveries.md) in only two runs of four.
- `outage_slows_queries`: In an outage of 30 minutes, the p99 went from [14.5 to 116 ms](recoveries.md).
- `tenants_harm_each_other`: A flood of cold queries or large bodies raises another tenant's p99 by tens or hundreds of ms. TLS handshakes delay new connections, and unfetched bodies hold up a tenant's large writes.
- `grey_node_keeps_its_work`: A node with a full cache disk keeps its namespaces, and so does a slow one whose peers are idle.
- `indexers_are_evicted`: On an overloaded machine, indexers are evicted again and again.
- `rollback_fails_deferred_write`: A rollback to `78f40ed8` between a 202 and its fetch [gives a final 503](testers-of-http-and-upgrade.md).
- `finished_import_refuses_the_next`: During an upgrade from `dae61b6f`, an import that begins at a new owner and ends at an old one makes the next import of those files exit with 1.
- `own_vectors_read_stored_rows`: An upsert that brings its own vectors for an embedded attribute reads every row that it replaces, whole. With `--memory 512MiB`, 3.6 MB of short rows over long ones gets a 413, where `dae61b6f` took it.
- `small_refusals`: An admin key cannot poll a copy that it lists. A fraction in a filter on an `int` gets a 400. A half-closed client may read the single byte `H`.
- [one_row_per_title_times_out](bugs/one_row_per_title_times_out.md): A cached search that computes for 12 s in one stage is always cut off.
- [innocent_resend_refused](bugs/innocent_resend_refused.md): A harmless request is still given up if two nodes are killed within one attempt at it.
- [listing_takes_too_long](bugs/listing_takes_too_long.md): In an upgraded cluster, about a million deleted names in a row fail the list call, until a node has gone through them.

## Other broken promises

- `largest_writes_do_not_fit`: Six of seven bodies of about 500 MB [get a 413](leads-of-hangs.md) on a node of 4 GiB.
- [restart_slows_a_query](bugs/restart_slows_a_query.md): In a rolling restart, a warm query now and then waits for the bucket. The simulation shows it only by chance.
- `poll_reads_each_head`: To leave holds out, a poll of `changed_since` reads the head of each name that it lists. For 300 names that is 300 GETs, where `dae61b6f` made one or two.
- `soak_fails`: In the last [soak](soak.md), change notes grew from 86 objects to 311, which breaks its rule. The rule may be out of date.
- `recall_is_not_measured`: Queries with subqueries are not audited, nor is a namespace that is not wholly cached. A spread one reports only its owner's part.
- [prefix_backup_after_upgrade_stops_keep](bugs/prefix_backup_after_upgrade_stops_keep.md): A namespace that has been idle since before `format-7` can still stop its backups once it is deleted.
