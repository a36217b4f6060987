# Bugs

One file for each bug that was known at `2dae3d4`, or found since: how it showed, its cause, its fix, its test and what the fix cost. [Earlier bugs](../bugs.md) have a line each.
`scripts/list-bugs` writes this list from the first lines of those files. The open ones come first. [More are open](../bugs-without-tests.md) that have neither a file nor a test.

<!-- bugs -->
There are 873: 34 open, 38 partly fixed, 796 fixed, 5 withdrawn, 0 refuted.

| Bug | Status | Harm | What went wrong |
|---|---|---|---|
| [endpoint_leads_to_copy](endpoint_leads_to_copy.md) | partly fixed | lost data | A node whose endpoint is switched to a copy of the bucket that has its latest pulse acknowledges writes there |
| [forged_200](forged_200.md) | partly fixed | lost data | A gateway's bare 200 passed for a saved write |
| [lost_last_entry](lost_last_entry.md) | partly fixed | lost data | The loss of a log's last entries goes unreported if their floor is lost or put back too |
| [marks_die_with_sponsors](marks_die_with_sponsors.md) | open | lost data | An entry's loss goes unreported if its owner and sponsors die in the second after it |
| [missing_head](missing_head.md) | partly fixed | lost data | A namespace whose head was missing passed for absent, and a sweep deleted its segments |
| [transport_copies_deletion](transport_copies_deletion.md) | partly fixed | lost data | A deletion that is copied below the synchronous SDK can take effect twice |
| [wrong_head](wrong_head.md) | partly fixed | lost data | An older head, or another namespace's, was served as current, and a sweep deleted the newer segments |
| [backup_has_write_that_is_lost](backup_has_write_that_is_lost.md) | partly fixed | wrong answer | A backup silently held an unacknowledged write that the cluster never showed |
| [changed_since_misses_a_change](changed_since_misses_a_change.md) | partly fixed | wrong answer | A poll missed a killed restore, a lost note, and what was written while a clock was back |
| [embedded_pages_shift](embedded_pages_shift.md) | partly fixed | wrong answer | Pages of a search by text could overlap or leave a gap |
| [late_first_attempt_of_older_sdk](late_first_attempt_of_older_sdk.md) | open | wrong answer | An older SDK's first attempt is applied again if it arrives over five minutes late |
| [offset_pages_shift](offset_pages_shift.md) | partly fixed | wrong answer | `ANN` pages by `offset` can repeat or skip a row with no write |
| [old_roster](old_roster.md) | partly fixed | wrong answer | A frozen node answers from old state if the roster and its floor are both put back |
| [older_objects_name_no_owner](older_objects_name_no_owner.md) | partly fixed | wrong answer | A log entry or receipts that an earlier build wrote are believed in another namespace |
| [plain_resend](plain_resend.md) | partly fixed | wrong answer | A write that was resent with no header landed again after a later delete |
| [refusal_hides_success](refusal_hides_success.md) | open | wrong answer | Under a revoked key, the resend of an applied write gets a 424 |
| [small_misreadings](small_misreadings.md) | open | wrong answer | A few rare values are read inconsistently |
| [stale_on_wrong_evidence](stale_on_wrong_evidence.md) | partly fixed | wrong answer | With `--presume-dead-after`, one suspended machine served deleted rows |
| [stale_query_during_inquiry](stale_query_during_inquiry.md) | partly fixed | wrong answer | A node that wakes on a copy of the bucket answers stale queries |
| [times_are_cut](times_are_cut.md) | partly fixed | wrong answer | Times were cut in filters, so a delete took a row outside its bound |
| [upload_outlasts_receipts](upload_outlasts_receipts.md) | partly fixed | wrong answer | One call of the asynchronous Python SDK can outlast its receipt, and undo a later write |
| [failing_key_version_is_missed](failing_key_version_is_missed.md) | partly fixed | security | A disabled version of a key is missed if its reads hang, and blocks deletion if they get a 5xx |
| [frozen_clock_stretches_key_lease](frozen_clock_stretches_key_lease.md) | open | security | A lone process that was frozen with its clock serves rows under a revoked key |
| [private_server_leaves_its_rows](private_server_leaves_its_rows.md) | open | security | The wheel's server leaves its rows behind if its Python is killed |
| [purge_is_blind](purge_is_blind.md) | partly fixed | security | A purge is said to be done beside copies that Freshet cannot see |
| [scores_tell_of_hidden_words](scores_tell_of_hidden_words.md) | partly fixed | security | A token's scores told how many hidden rows have a word |
| [deadly_namespace](deadly_namespace.md) | open | crash or hang | A namespace that kills whoever opens it goes on killing for five minutes |
| [evicted_witnesses_forget](evicted_witnesses_forget.md) | open | crash or hang | A deadly request killed a third node if its witnesses had been evicted |
| [fanout_kills_all](fanout_kills_all.md) | open | crash or hang | A query across namespaces that could crash a node would crash them all |
| [insisting_client_kills](insisting_client_kills.md) | open | crash or hang | A client that never stops resending a deadly request keeps killing nodes |
| [late_resend_kills_third](late_resend_kills_third.md) | open | crash or hang | A deadly request can kill a third node if its first resend comes late |
| [small_write_cleared_early](small_write_cleared_early.md) | open | crash or hang | A small write was cleared of suspicion before it was sent, and its resends killed five nodes |
| [third_node_after_an_excuse](third_node_after_an_excuse.md) | open | crash or hang | Two fixes excused a death that a request had caused, and it killed a third node |
| [unfenced_waits_for_ever](unfenced_waits_for_ever.md) | open | crash or hang | A node that vanishes with two of its sponsors stops writes until an operator fences it |
| [full_drive_stops_serve](full_drive_stops_serve.md) | partly fixed | lost service | Another program that filled the drive stopped `freshet serve` |
| [hot_set_is_relieved_late](hot_set_is_relieved_late.md) | partly fixed | lost service | When the hot set moves, queries are refused for over three seconds |
| [innocent_resend_refused](innocent_resend_refused.md) | partly fixed | lost service | A harmless request could be given up as deadly when two nodes were lost within five minutes |
| [killed_openers_prolong_pause](killed_openers_prolong_pause.md) | open | lost service | Killing only the nodes that are opening a namespace suspends it for over a minute |
| [listing_takes_too_long](listing_takes_too_long.md) | partly fixed | lost service | A listing slows with every namespace that was ever deleted, and in the end always fails |
| [load_dies_with_its_owner](load_dies_with_its_owner.md) | open | lost service | A bulk load begins again at each change of owner |
| [narrow_link_ends_lease](narrow_link_ends_lease.md) | partly fixed | lost service | Cold queries over a link that has narrowed keep a node from reading the roster |
| [new_keys_refused_after_damage](new_keys_refused_after_damage.md) | open | lost service | For a day after a damaged namespace is deleted, its name refuses every new key |
| [one_row_per_title_times_out](one_row_per_title_times_out.md) | partly fixed | lost service | A limit for each value of a text timed out |
| [one_sponsor_ends_outage_queries](one_sponsor_ends_outage_queries.md) | open | lost service | In a cluster of three processes, one loss during an outage stops every warm query |
| [outage_has_exceptions](outage_has_exceptions.md) | open | lost service | Some warm queries get a 503 in an outage of the bucket |
| [rebuild_gives_409](rebuild_gives_409.md) | open | lost service | Keyword queries get a 409 after a change of text options |
| [second_deletion_told_unknown](second_deletion_told_unknown.md) | partly fixed | lost service | An old SDK cannot delete one name twice in five minutes without a key |
| [slow_crash_loop_pauses_jobs](slow_crash_loop_pauses_jobs.md) | open | lost service | After indexers have kept dying every few minutes, a long job may wait for minutes |
| [slow_query_beside_a_stop](slow_query_beside_a_stop.md) | partly fixed | lost service | A long query got a 503 when a merge took its segments, or its node stopped |
| [throttle_misses_its_bounds](throttle_misses_its_bounds.md) | partly fixed | lost service | Processes share a bucket's rate limit unequally, and keep badly to a low one |
| [two_losses_after_a_restart](two_losses_after_a_restart.md) | partly fixed | lost service | Two losses just after the survivor has rejoined across a split need an operator |
| [woken_router_refuses_new_write](woken_router_refuses_new_write.md) | open | lost service | A router that has just woken from a freeze can refuse a new write with a 503 |
| [carried_backup_keeps_deleted_rows](carried_backup_keeps_deleted_rows.md) | open | broken promise | A namespace that backups carry forward keeps its deleted rows there |
| [followers_need_the_owner](followers_need_the_owner.md) | open | broken promise | Without their owner, followers read the bucket and cannot answer every query |
| [forged_abort](forged_abort.md) | partly fixed | broken promise | A gateway's 200 passed for an aborted upload, whose parts then stayed for ever |
| [hold_of_damaged_source](hold_of_damaged_source.md) | open | broken promise | A legal hold of a damaged source gets a 200 |
| [limits_overshot](limits_overshot.md) | partly fixed | broken promise | Limits on namespaces can be overshot |
| [long_queries_are_held](long_queries_are_held.md) | open | broken promise | A query that is still advancing is held for longer than the 10 s that reads were promised |
| [pins_move_together](pins_move_together.md) | open | broken promise | Pins that move to one node pass a key's limit |
| [pool_keeps_private_server_alive](pool_keeps_private_server_alive.md) | open | broken promise | The wheel's server outlives a Python that has forked |
| [prefix_backup_after_upgrade_stops_keep](prefix_backup_after_upgrade_stops_keep.md) | partly fixed | broken promise | If the first backup after an upgrade leaves a namespace out, deleting that can stop its backups |
| [purge_done_before_late_put](purge_done_before_late_put.md) | partly fixed | broken promise | A PUT that timed out can land after a purge is done |
| [purges_take_longer](purges_take_longer.md) | open | broken promise | The deadline for purging was lengthened, and gained exceptions |
| [repeat_told_unknown](repeat_told_unknown.md) | partly fixed | broken promise | After a failure, an older SDK's new write of the same bytes can be refused as "outcome unknown" for five minutes |
| [restart_slows_a_query](restart_slows_a_query.md) | open | broken promise | With sponsors, a query now and then takes over 90 ms in a rolling restart |
| [restarts_stop_sweeps](restarts_stop_sweeps.md) | open | broken promise | Nothing is collected while no node lasts for a grace period |
| [ruled_out_cannot_be_deleted](ruled_out_cannot_be_deleted.md) | open | broken promise | A namespace whose sound head is ruled out by a foreign object cannot be deleted through the API |
| [small_promises_given_up](small_promises_given_up.md) | open | broken promise | Three small promises no longer hold to the letter, as the cost of worse bugs' fixes |
| [steps_cannot_be_stopped](steps_cannot_be_stopped.md) | partly fixed | broken promise | Sorting a million values went on after its client had hung up |
| [stop_needs_spare_capacity](stop_needs_spare_capacity.md) | open | broken promise | An orderly stop fails requests if the other nodes are full |
| [sweeps_fall_behind](sweeps_fall_behind.md) | partly fixed | broken promise | Under a fast churn of names, deleted rows outlasted their deadline, and markers and receipts piled up |
| [token_begins_late](token_begins_late.md) | partly fixed | broken promise | An SDK's call that had raised an error could still be applied for four minutes |
| [ack_after_rollback](ack_after_rollback.md) | fixed | lost data | An owner went on acknowledging writes after its namespace had been rolled back |
| [adopt_turns_features_off](adopt_turns_features_off.md) | fixed | lost data | The repair of an old roster turned features off, and so undo |
| [async_delete_applied_twice](async_delete_applied_twice.md) | fixed | lost data | One deletion by the asynchronous Python SDK took effect twice, and erased acknowledged writes |
| [backup_believes_false_seal](backup_believes_false_seal.md) | fixed | lost data | A backup took a seal for the end of the log, though a later entry showed it to be false |
| [backup_takes_damaged_log_for_whole](backup_takes_damaged_log_for_whole.md) | fixed | lost data | A backup took a damaged log for a whole one |
| [bare_json_number_rounded](bare_json_number_rounded.md) | fixed | lost data | A bare number in a `json` attribute is rounded to a float |
| [busy_minute_loses_usage](busy_minute_loses_usage.md) | fixed | lost data | A busy minute lost usage |
| [cache_deletes_files](cache_deletes_files.md) | fixed | lost data | A node deleted and overwrote other programs' files in its `--cache-dir` |
| [cancelled_restore_pins_old_backup](cancelled_restore_pins_old_backup.md) | fixed | lost data | A restore that was cancelled made a later one bring back an old backup |
| [clock_ends_undelete](clock_ends_undelete.md) | fixed | lost data | One node's wrong time of day ended the time to undelete |
| [clock_expires_readers_note](clock_expires_readers_note.md) | fixed | lost data | A wrong clock let a backup remove what a restore was reading |
| [codes_in_a_list_become_floats](codes_in_a_list_become_floats.md) | fixed | lost data | Codes in PostgreSQL's array became floats |
| [condition_beside_filter](condition_beside_filter.md) | fixed | lost data | A delete or patch by filter ignored the condition beside it, and changed rows that were on hold |
| [condition_of_another_kind](condition_of_another_kind.md) | fixed | lost data | A condition of the wrong kind was ignored |
| [copy_between_bucket_and_folder_hides_names](copy_between_bucket_and_folder_hides_names.md) | fixed | lost data | A plain copy between a bucket and a folder silently lacked the names with capitals |
| [copy_deletes_our_entries](copy_deletes_our_entries.md) | fixed | lost data | The deleted head and floor of an unadopted copy got our entries collected |
| [copy_lost_in_upgrade](copy_lost_in_upgrade.md) | withdrawn | lost data | During an upgrade, deleting the source of a copy could lose both |
| [copy_passes_for_lost_namespace](copy_passes_for_lost_namespace.md) | fixed | lost data | A new copy of a template passed for a lost namespace |
| [damaged_catalog_drops_namespaces](damaged_catalog_drops_namespaces.md) | fixed | lost data | After one damaged catalog, a partial backup destroyed the other namespaces' backups |
| [damaged_copy](damaged_copy.md) | fixed | lost data | A copy of a damaged namespace was acknowledged, and was damaged too |
| [damaged_image_lifts_guard_on_keep](damaged_image_lifts_guard_on_keep.md) | fixed | lost data | A damaged image let a new cluster's `--keep` remove the sound backups |
| [damaged_put](damaged_put.md) | fixed | lost data | A PUT that was damaged on its way was saved and acknowledged |
| [data_folder_loses_files](data_folder_loses_files.md) | fixed | lost data | `freshet dev` and `freshet emulator` deleted and overwrote other programs' files in their `--data` folder |
| [delete_by_filter_voids_upsert_condition](delete_by_filter_voids_upsert_condition.md) | fixed | lost data | Beside `delete_by_filter`, "only if newer" let an older version in |
| [deletion_ignores_parameters](deletion_ignores_parameters.md) | fixed | lost data | A DELETE that named one row in its query string deleted the whole namespace |
| [deletion_with_a_body](deletion_with_a_body.md) | fixed | lost data | A DELETE that named some rows deleted the whole namespace |
| [deletions_end_retention](deletions_end_retention.md) | fixed | lost data | Dozens of deletions of one name erased its oldest past early |
| [dotted_attribute_hides_sealed_row](dotted_attribute_hides_sealed_row.md) | fixed | lost data | A patch of `meta.sealed` made a token show a sealed row, and a delete take it |
| [drill_lets_keep_destroy_backup](drill_lets_keep_destroy_backup.md) | fixed | lost data | After a restore drill, the standby's first backup destroyed the only backup |
| [dropped_word_at_edge](dropped_word_at_edge.md) | fixed | lost data | A dropped word at the end of a phrase stood for no word, so a delete of `not guilty` removed `guilty` |
| [entries_behind_a_copys_seal](entries_behind_a_copys_seal.md) | fixed | lost data | The head and floor of a copy that was made under our owner got that owner's later entries collected |
| [entry_over_4_gib](entry_over_4_gib.md) | fixed | lost data | With a backlog limit over 4 GiB, an acknowledged write could never be read back |
| [erase_takes_inner_tenant](erase_takes_inner_tenant.md) | fixed | lost data | Erasing a tenant also erased one whose prefix lay within its own |
| [erase_takes_tenant_that_once_read](erase_takes_tenant_that_once_read.md) | fixed | lost data | An erasure guessed whose an inner prefix was, and took or left the wrong rows |
| [failed_import_claims_any_namespace](failed_import_claims_any_namespace.md) | fixed | lost data | After a run that wrote nothing, `import --all` overwrote a live namespace |
| [failed_restore_pins_old_backup](failed_restore_pins_old_backup.md) | fixed | lost data | A restore that had failed made a later one bring back an old backup |
| [failed_sync_passes_for_success](failed_sync_passes_for_success.md) | fixed | lost data | A backup succeeded though every sync of a folder had failed |
| [fast_clock_revives_token](fast_clock_revives_token.md) | fixed | lost data | A deferred deletion took a second namespace, if its issuer's clock was fast |
| [feature_is_on_before_nodes_know](feature_is_on_before_nodes_know.md) | withdrawn | lost data | A deletion just after `format-6` was turned on could not be undone |
| [folder_is_not_synced](folder_is_not_synced.md) | fixed | lost data | A backup or an erasure in a folder reported success before it was durable |
| [folder_lock_on_nfs](folder_lock_on_nfs.md) | fixed | lost data | On NFS, a folder's conditional writes excluded only one machine's commands |
| [follower_keeps_lost_entry](follower_keeps_lost_entry.md) | fixed | lost data | A follower that took over served an entry that the bucket had lost, and did not put it back |
| [following_disowns_a_repaired_namespace](following_disowns_a_repaired_namespace.md) | fixed | lost data | A following backup refused a namespace that was repaired from it |
| [following_drifts_from_the_bucket](following_drifts_from_the_bucket.md) | fixed | lost data | A following backup read the store's clock only once |
| [following_misses_a_late_note](following_misses_a_late_note.md) | fixed | lost data | A write whose change note was late reached no following backup |
| [following_misses_an_erasure](following_misses_an_erasure.md) | fixed | lost data | A following backup did not notice an erasure during its own outage |
| [following_never_retries_a_key](following_never_retries_a_key.md) | fixed | lost data | A following backup never tried a refused key again |
| [following_trusts_its_listing](following_trusts_its_listing.md) | fixed | lost data | A following backup did not copy a deleted object again |
| [frozen_router](frozen_router.md) | fixed | lost data | A frozen node passed on the write that it held, which undid later acknowledged writes |
| [frozen_while_joining](frozen_while_joining.md) | fixed | lost data | A node that was frozen while it joined passed on a write that it held, which undid a later delete |
| [fuzzy_in_a_delete](fuzzy_in_a_delete.md) | fixed | lost data | A delete of all but a short fuzzy text deleted everything |
| [glob_and_accents](glob_and_accents.md) | fixed | lost data | In a glob, `?` and classes matched bytes, so a delete removed rows with accents that it should have kept |
| [head_of_another_cluster](head_of_another_cluster.md) | fixed | lost data | The head of a namespace of the same name in another cluster was believed, and passed `verify` |
| [idle_namespace_cannot_be_undeleted](idle_namespace_cannot_be_undeleted.md) | fixed | lost data | One deleted row that was due to be purged ended the time to undelete |
| [idle_resend_is_forgotten](idle_resend_is_forgotten.md) | fixed | lost data | A late resend was applied five minutes after a higher count had found nothing to do |
| [import_believes_forged_metadata](import_believes_forged_metadata.md) | fixed | lost data | An import took a gateway's JSON for a namespace's metadata, and then cut times without a word |
| [import_changes_values](import_changes_values.md) | fixed | lost data | `freshet import` cut times to milliseconds and made NaN null, and reported success |
| [import_drops_rows](import_drops_rows.md) | fixed | lost data | `freshet import` dropped rows and columns of a CSV file, and reported success |
| [import_hides_repeated_ids](import_hides_repeated_ids.md) | fixed | lost data | An import counted rows that it had itself replaced |
| [import_merges_times](import_merges_times.md) | fixed | lost data | `freshet import` made one row of those whose ids were Parquet times in one millisecond, and reported success |
| [import_nulls_empty_array](import_nulls_empty_array.md) | fixed | lost data | `freshet import` stored an empty array as null if the row that showed its type was replaced |
| [import_says_success](import_says_success.md) | fixed | lost data | `freshet import` lost or changed values in five more ways, and reported success |
| [import_second_csv_changes_values](import_second_csv_changes_values.md) | fixed | lost data | An import stored `1.10` as `1.1` from a second CSV file |
| [import_takes_a_page_for_success](import_takes_a_page_for_success.md) | fixed | lost data | An import took a load balancer's own 200 for a saved batch |
| [keep_destroys_another_clusters_backup](keep_destroys_another_clusters_backup.md) | fixed | lost data | `--keep` destroyed the only backup of a lost cluster |
| [key_file_is_the_only_record](key_file_is_the_only_record.md) | fixed | lost data | Only the key file said whose each tenant was |
| [kill_loses_record_of_deletion](kill_loses_record_of_deletion.md) | fixed | lost data | A kill lost the record of an acknowledged deletion |
| [late_attempt_without_receipt](late_attempt_without_receipt.md) | fixed | lost data | A resend that found no namespace, or was refused, did not stop its delayed first attempt |
| [late_purge_ends_undo](late_purge_ends_undo.md) | fixed | lost data | A late attempt at a purge purged again, and ended a week's history |
| [late_start_undoes_deletion](late_start_undoes_deletion.md) | fixed | lost data | Each attempt to start a copy in the background was a new copy |
| [later_entries_collected](later_entries_collected.md) | fixed | lost data | Under a head that had gone back, a later owner's log was collected |
| [leap_second_comes_too_early](leap_second_comes_too_early.md) | fixed | lost data | `23:59:60Z` counted as before `23:59:59.5Z` |
| [legal_false_matches](legal_false_matches.md) | fixed | lost data | Under `legal`, a delete for `B.C.` took `sold to B. C sued` |
| [legal_write_still_takes_neighbours](legal_write_still_takes_neighbours.md) | fixed | lost data | Deletes still took rows for letters that were only neighbours |
| [longer_retention_misses_past](longer_retention_misses_past.md) | fixed | lost data | Settings did not reach the past from before a copy refilled the namespace |
| [lost_digest_passes_for_lost_past](lost_digest_passes_for_lost_past.md) | fixed | lost data | `verify` called a lost digest a lost past, whose remedy destroyed the real one |
| [lost_middle_entry](lost_middle_entry.md) | fixed | lost data | One lost log entry silently ended the log, and the acknowledged entries after it were deleted |
| [lost_seal](lost_seal.md) | fixed | lost data | After the bucket lost a seal, the replaced owner acknowledged a write that its successor never read |
| [manuals_nginx_deletes_twice](manuals_nginx_deletes_twice.md) | fixed | lost data | The manual's own nginx settings applied a deletion twice |
| [mistyped_url_is_a_folder](mistyped_url_is_a_folder.md) | fixed | lost data | A backup to `s3:/bucket` went to a local folder |
| [named_partitions_lose_their_column](named_partitions_lose_their_column.md) | fixed | lost data | A partition that was named on the command line lost its attribute |
| [old_copy_destroys_newer_backups](old_copy_destroys_newer_backups.md) | fixed | lost data | After a recovery from an old copy of the bucket, `--keep` removed the newer backups |
| [old_head_gets_a_load_collected](old_head_gets_a_load_collected.md) | fixed | lost data | Under an old head and floor, `verify` passed and a sweep deleted a load's only segment |
| [old_head_gets_objects_collected](old_head_gets_objects_collected.md) | fixed | lost data | An owner that believed an old head folded and deleted entries that the true head needed |
| [old_java_sdk_resends](old_java_sdk_resends.md) | fixed | lost data | A call of the Java SDK before 1.13 could take effect twice |
| [older_build](older_build.md) | fixed | lost data | An older build joined a newer one's cluster, reported its data as damaged and deleted a read-only namespace |
| [ordering_against_null_takes_every_row](ordering_against_null_takes_every_row.md) | fixed | lost data | A delete from infinity on took every row |
| [parquet_list_becomes_a_second_vector](parquet_list_becomes_a_second_vector.md) | fixed | lost data | A Parquet list became a second vector, and was rounded |
| [parquet_struct_passes_for_its_first_list](parquet_struct_passes_for_its_first_list.md) | fixed | lost data | A Parquet struct passed for its first list |
| [partial_write_misleads_its_other_parts](partial_write_misleads_its_other_parts.md) | fixed | lost data | A partial write said that it was done, or misled the conditions and upserts beside it |
| [paused_backup_reports_a_damaged_backup](paused_backup_reports_a_damaged_backup.md) | fixed | lost data | A command that had lost the archive's lock could still harm it |
| [peer_stays_in_doubt](peer_stays_in_doubt.md) | fixed | lost data | After an ordinary outage a sound node stayed in doubt for ever, so it caught no copy |
| [poll_misses_hidden_name](poll_misses_hidden_name.md) | fixed | lost data | On SeaweedFS, polls and following backups missed `docs.versions` after a kill |
| [poll_retakes_copys_snapshot](poll_retakes_copys_snapshot.md) | fixed | lost data | A poll made the copy with the poller's rights and names |
| [progress_of_another_export](progress_of_another_export.md) | fixed | lost data | `import --all` took one export's progress for another's |
| [purge_ends_undelete](purge_ends_undelete.md) | fixed | lost data | A deletion during a purge could not be undone |
| [qdrant_recipe_imports_a_part](qdrant_recipe_imports_a_part.md) | fixed | lost data | The recipe for Qdrant imported part of a collection |
| [quiet_owner_forgives_rollback](quiet_owner_forgives_rollback.md) | fixed | lost data | An owner that found its log and its floor rolled back left no sign of that |
| [quoted_cell_becomes_null](quoted_cell_becomes_null.md) | fixed | lost data | A quoted empty string in CSV became null |
| [refused_twin_is_applied](refused_twin_is_applied.md) | fixed | lost data | Behind a proxy, the late twin of a refused change with neither header could be applied |
| [removal_by_hand_destroys_hold](removal_by_hand_destroys_hold.md) | fixed | lost data | The manual's removal by hand destroyed a legal hold |
| [repeated_schema_change_is_lost](repeated_schema_change_is_lost.md) | fixed | lost data | A change of the schema got a 200 and did nothing, if it had lately been refused |
| [repeats_behind_a_proxy](repeats_behind_a_proxy.md) | fixed | lost data | The guards behind a proxy refused ordinary repeats, and one passed for a success |
| [replaced_node_drops_usage](replaced_node_drops_usage.md) | fixed | lost data | A replaced node dropped its usage |
| [replacement_strands_the_past](replacement_strands_the_past.md) | fixed | lost data | A new retention did not reach the rows that a load had replaced |
| [replicated_roster](replicated_roster.md) | fixed | lost data | Replication into a copy made its node join the original cluster, and take its writes |
| [rerun_of_replacement_undoes_a_write](rerun_of_replacement_undoes_a_write.md) | fixed | lost data | A killed `import --replace` that was run again undid a write made meanwhile |
| [resend_after_anothers_429](resend_after_anothers_429.md) | fixed | lost data | Another call's 429 let an SDK's resend of a partial delete take effect twice |
| [resend_copies_the_successor](resend_copies_the_successor.md) | fixed | lost data | A long copy succeeded with the rows of the next namespace of its source's name |
| [restore_across_enabling_is_unseen](restore_across_enabling_is_unseen.md) | fixed | lost data | A restore that spanned the turning on of `format-8` was in no poll or following backup |
| [restored_cannot_be_undeleted](restored_cannot_be_undeleted.md) | fixed | lost data | The deletion of a restored namespace could not be undone |
| [retention_without_a_unit_ends_undo](retention_without_a_unit_ends_undo.md) | fixed | lost data | `--retention 30` meant 30 milliseconds |
| [reused_key](reused_key.md) | fixed | lost data | Another change under a used `Idempotency-Key` got a 200, and was never applied |
| [revoked_key_forgets_resends](revoked_key_forgets_resends.md) | fixed | lost data | A revoked key hid receipts, so duplicates destroyed a hold and brought rows back |
| [rotation_splits_a_record](rotation_splits_a_record.md) | fixed | lost data | A full disk left an audit record in halves |
| [runtime_copies_a_write](runtime_copies_a_write.md) | fixed | lost data | Some JavaScript runtimes send an SDK's write twice, and both are applied |
| [schema_first](schema_first.md) | fixed | lost data | A first write of only a schema was acknowledged and thrown away |
| [second_delete_ends_undelete](second_delete_ends_undelete.md) | fixed | lost data | A second deletion of a deleted namespace ended its time to undelete |
| [second_npy_overwrites_the_first](second_npy_overwrites_the_first.md) | fixed | lost data | A second `.npy` file replaced the rows of the first |
| [second_undelete_finds_nothing](second_undelete_finds_nothing.md) | fixed | lost data | A namespace that had been undeleted could not be undeleted again |
| [serves_on_unsafe_store](serves_on_unsafe_store.md) | fixed | lost data | A node served on a store that the doctor calls unsafe |
| [set_aside_cannot_be_undeleted](set_aside_cannot_be_undeleted.md) | fixed | lost data | A namespace that its node could not load was deleted with no past |
| [shorter_flag_cuts_earlier_past](shorter_flag_cuts_earlier_past.md) | fixed | lost data | A shorter `--retention` cut a past that was kept under the longer one |
| [silence_at_swap_retakes_snapshot](silence_at_swap_retakes_snapshot.md) | fixed | lost data | A copy in the background could succeed with a later state of its source |
| [slow_deletion_shortens_retention](slow_deletion_shortens_retention.md) | fixed | lost data | A slow PUT shortened the time to undelete |
| [source_deleted_during_copy](source_deleted_during_copy.md) | fixed | lost data | Deleting a copy's source, as the API allows, lost both the source and the copy |
| [source_forgets_running_copy](source_forgets_running_copy.md) | fixed | lost data | A change of the destination's settings made the source forget a running copy |
| [spurious_404](spurious_404.md) | fixed | lost data | After one false 404 for a head, a delete got a 200 and deleted nothing |
| [started_copy_has_no_snapshot](started_copy_has_no_snapshot.md) | fixed | lost data | Deleting the source just after `start_copy_from` left neither namespace |
| [stop_word_prefix_deletes_its_rows](stop_word_prefix_deletes_its_rows.md) | fixed | lost data | A write under `Not` of a prefix took the rows in which that began a stop word |
| [stopped_export_passes_for_whole](stopped_export_passes_for_whole.md) | fixed | lost data | An export that was interrupted imported as if it were whole |
| [successor_keeps_no_past](successor_keeps_no_past.md) | fixed | lost data | After a deletion during a purge, the next namespace of that name kept no past |
| [sweep_aborts_restore](sweep_aborts_restore.md) | fixed | lost data | A sweep aborted a running restore's uploads |
| [tsv_quotes_still_swallow_rows](tsv_quotes_still_swallow_rows.md) | fixed | lost data | Quotation marks made one row of several, in three more kinds of file |
| [tsv_quotes_swallow_rows](tsv_quotes_swallow_rows.md) | fixed | lost data | Quotation marks in a TSV file swallowed rows |
| [tsv_with_commas](tsv_with_commas.md) | fixed | lost data | A `.tsv` file with commas was imported as one column |
| [twin_refused_by_key_is_applied](twin_refused_by_key_is_applied.md) | fixed | lost data | After a call had ended with a 424, its late first attempt undid a later write |
| [unconfirmed_answers](unconfirmed_answers.md) | fixed | lost data | Four kinds of answer acknowledged a change that had not been confirmed |
| [undeleted_drill_passes_for_original](undeleted_drill_passes_for_original.md) | fixed | lost data | An undeletion made a drill's cluster pass for the original |
| [unfetched_202_passes_for_success](unfetched_202_passes_for_success.md) | fixed | lost data | An SDK that did not fetch a 202 took it for success |
| [upgrade_applies_runtime_copy](upgrade_applies_runtime_copy.md) | fixed | lost data | In an upgrade, a new node applied Bun's copy of a write that an old node had applied |
| [upgraded_node_passes_row_delete_to_old_owner](upgraded_node_passes_row_delete_to_old_owner.md) | withdrawn | lost data | During an upgrade, a DELETE that named rows still deleted the namespace |
| [write_ignores_query_string](write_ignores_query_string.md) | fixed | lost data | A write ignored its query string |
| [wrong_clock_misdates_backup](wrong_clock_misdates_backup.md) | fixed | lost data | A wrong clock misdated a backup |
| [aborted_load_hides_deletion](aborted_load_hides_deletion.md) | fixed | wrong answer | After another load was aborted, a deletion no longer ended the first |
| [absent_after_undelete](absent_after_undelete.md) | fixed | wrong answer | `as_of` said that a namespace had been deleted, at a time when it had been brought back |
| [address_serves_another_key](address_serves_another_key.md) | fixed | wrong answer | A deferred change's address served another key, named no actor, and left a path prefix |
| [admin_lists_no_tenants_copies](admin_lists_no_tenants_copies.md) | fixed | wrong answer | An admin key listed none of a tenant's copies |
| [applied_write_told_not_found](applied_write_told_not_found.md) | fixed | wrong answer | A keyed resend got a 404, though its first attempt had been applied |
| [as_of_misses_write_in_flight](as_of_misses_write_in_flight.md) | fixed | wrong answer | Two holds as of one time had different rows |
| [at_falls_back_an_hour](at_falls_back_an_hour.md) | fixed | wrong answer | `restore --at` silently took a backup from up to an hour earlier |
| [at_falls_back_to_spared_backup](at_falls_back_to_spared_backup.md) | fixed | wrong answer | `--at` took an older backup in the place of one that was removed |
| [at_skips_deleted_catalog](at_skips_deleted_catalog.md) | fixed | wrong answer | `--at` gave an older backup once a damaged catalog was deleted |
| [at_skips_gap_before_damaged_catalog](at_skips_gap_before_damaged_catalog.md) | fixed | wrong answer | `--at` gave an older backup if its own was gone and the next was damaged |
| [backup_misses_spare_behind_seals](backup_misses_spare_behind_seals.md) | fixed | wrong answer | Two more readers of the log missed an entry's spare key |
| [backup_mixes_two_instants](backup_mixes_two_instants.md) | fixed | wrong answer | A backup had a write, but not a setting that was made before it |
| [backup_tools_accept_a_mistyped_name](backup_tools_accept_a_mistyped_name.md) | fixed | wrong answer | A name that matched nothing was a success |
| [bare_minus_zero_loses_its_sign](bare_minus_zero_loses_its_sign.md) | fixed | wrong answer | A `json` value of `-0` came back as `0` |
| [blank_line_shifts_numbered_rows](blank_line_shifts_numbered_rows.md) | fixed | wrong answer | A null in a CSV file of one column shifted the ids of all later rows |
| [borrowed_path_not_returned](borrowed_path_not_returned.md) | fixed | wrong answer | Across namespaces, a path was left out of the rows of those that did not declare it |
| [busy_node](busy_node.md) | fixed | wrong answer | A busy node gave a new namespace a reduced effort |
| [change_of_model_hides_namespaces](change_of_model_hides_namespaces.md) | fixed | wrong answer | During a change of model, a query across namespaces missed most rows |
| [change_of_model_resets_the_metric](change_of_model_resets_the_metric.md) | fixed | wrong answer | An import took the metric for a matter of plain vectors alone |
| [changed_queries](changed_queries.md) | fixed | wrong answer | After the queries changed, the next ones got the old ones' effort |
| [copy_of_refused_deferral_is_applied](copy_of_refused_deferral_is_applied.md) | fixed | wrong answer | A late copy of a deferred call was applied after that call had been refused |
| [copy_onto_itself](copy_onto_itself.md) | fixed | wrong answer | A namespace that was copied onto itself got back rows that were deleted meanwhile |
| [copy_takes_undone_deletion](copy_takes_undone_deletion.md) | fixed | wrong answer | A copy's resend missed what was written between an undeletion and the next deletion |
| [count_differs_from_rows](count_differs_from_rows.md) | fixed | wrong answer | Across an old and a new namespace, a count of a `datetime` path differed from its rows |
| [creation_stamp_moves](creation_stamp_moves.md) | fixed | wrong answer | A takeover just after a creation moved `created_at`, and `as_of` refused the first state |
| [csv_list_of_codes_becomes_floats](csv_list_of_codes_becomes_floats.md) | fixed | wrong answer | DuckDB's list of strings `[1.10, 3.20]` was imported as floats |
| [csv_list_of_codes_still_changes](csv_list_of_codes_still_changes.md) | fixed | wrong answer | A CSV list of codes such as `[008.45]` or `[12E3]` became floats |
| [cursor_skips_row](cursor_skips_row.md) | fixed | wrong answer | A row that `ANN` misses on its page comes on no later one |
| [curve_hides_overflow](curve_hides_overflow.md) | fixed | wrong answer | An overflow under `Saturate` or `Decay` gave a wrong score with a 200 |
| [cut_listing_skips_a_namespace](cut_listing_skips_a_namespace.md) | fixed | wrong answer | On SeaweedFS, a listing that was cut at a name skipped that namespace |
| [damaged_seal_lists_a_name](damaged_seal_lists_a_name.md) | fixed | wrong answer | A damaged seal made the list call show a namespace that never existed |
| [datetime_in_filter](datetime_in_filter.md) | fixed | wrong answer | A time in a filter is cut to milliseconds, so `Lt` of `00:00:00.0005` leaves out a row at `00:00:00` |
| [deadline_omits_log](deadline_omits_log.md) | fixed | wrong answer | A purge's `deadline` was null while the log held a deleted row |
| [decay_of_null](decay_of_null.md) | fixed | wrong answer | Under `Decay` of a sum or a maximum, a row that lacked the attribute came first |
| [deleted_at_survives_a_rollback](deleted_at_survives_a_rollback.md) | fixed | wrong answer | After a rollback, `deleted_at` was that of an earlier deletion |
| [deletion_forgets_receipts](deletion_forgets_receipts.md) | fixed | wrong answer | A resend brought back a namespace that was deleted while it was damaged or set aside |
| [delta_folder_brings_back_deleted_rows](delta_folder_brings_back_deleted_rows.md) | fixed | wrong answer | A Delta table's deleted rows were imported |
| [dropped_description](dropped_description.md) | fixed | wrong answer | After a small node had deleted a namespace, a resent update was answered with the schema of the next one |
| [duration_becomes_a_bare_integer](duration_becomes_a_bare_integer.md) | fixed | wrong answer | An import made a Parquet duration a bare integer |
| [east_asian_text_is_not_normalised](east_asian_text_is_not_normalised.md) | fixed | wrong answer | Decomposed Korean, full-width letters and half-width kana matched only themselves |
| [embed_tool_undoes_a_change_of_schema](embed_tool_undoes_a_change_of_schema.md) | fixed | wrong answer | `freshet embed` undid a change of the schema, or gave a row an old text's vector |
| [export_sees_only_a_change_of_type](export_sees_only_a_change_of_type.md) | fixed | wrong answer | An export missed a vector's change of model, and a path's of type |
| [export_spans_a_restore](export_spans_a_restore.md) | fixed | wrong answer | An export, or a resumed import, did not notice a restore |
| [failover_hides_deletion_from_import](failover_hides_deletion_from_import.md) | fixed | wrong answer | After a failover, an import filled a name that had been deleted or purged meanwhile |
| [flatten_empties_declared_column](flatten_empties_declared_column.md) | fixed | wrong answer | `--flatten` emptied a declared column |
| [flipped_peer_frame](flipped_peer_frame.md) | fixed | wrong answer | Frames between peers had no checksum, so one flipped bit stored a wrong value or reached another tenant |
| [folder_fills_null_cells](folder_fills_null_cells.md) | fixed | wrong answer | An import filled a CSV file's empty cells from the name of its folder |
| [folding_after_stemming](folding_after_stemming.md) | fixed | wrong answer | With `ascii_folding`, a word without its accents could miss the word with them |
| [follower_misses_nearest_row](follower_misses_nearest_row.md) | fixed | wrong answer | A follower that was cut off left out the nearest row, if its distance was tiny |
| [follower_of_a_lost_head](follower_of_a_lost_head.md) | fixed | wrong answer | A new follower said that a namespace did not exist, when its head and floor were lost |
| [foreign_head_over_one_entry](foreign_head_over_one_entry.md) | fixed | wrong answer | Another cluster's head and floor over a log of one entry were never noticed |
| [fraction_joins_number](fraction_joins_number.md) | fixed | wrong answer | Under the legal tokenizer, `59½` has the word `591⁄2` |
| [frozen_clock](frozen_clock.md) | fixed | wrong answer | A node that was frozen with its clock answered from old state, with default settings |
| [frozen_issuer_revives_token](frozen_issuer_revives_token.md) | fixed | wrong answer | A node that was frozen with its clock took an old token for young |
| [frozen_owner_reports_damage](frozen_owner_reports_damage.md) | fixed | wrong answer | An owner that woke from a long freeze reported a sound namespace as damaged |
| [fused_name_twice](fused_name_twice.md) | fixed | wrong answer | A fused row could have one name twice, for an attribute and for a computed value |
| [fusion_drops_computed_attribute](fusion_drops_computed_attribute.md) | fixed | wrong answer | A fusion dropped one of two computed attributes of one name |
| [fusion_rounding](fusion_rounding.md) | fixed | wrong answer | A fusion's sums were rounded to 32 bits, so with a large constant its rows came in the order of their ids |
| [future_as_of_hides_later_writes](future_as_of_hides_later_writes.md) | fixed | wrong answer | A copy by a clock that was ahead hid later writes from a hold |
| [fuzzy_final_sigma](fuzzy_final_sigma.md) | fixed | wrong answer | A `Fuzzy` that ignored case took a final sigma for an edit |
| [fuzzy_highlight_ignores_clash](fuzzy_highlight_ignores_clash.md) | fixed | wrong answer | A clash of tokenizers got no 400 in a fuzzy highlight |
| [groups_are_cut](groups_are_cut.md) | fixed | wrong answer | A reply left out groups with no sign |
| [hang_up_unseen](hang_up_unseen.md) | fixed | wrong answer | A hang-up went unseen if any byte followed the write, and a deleted row came back |
| [highlight_marks_too_much](highlight_marks_too_much.md) | fixed | wrong answer | A highlight marked words in places where its phrase did not match |
| [huge_distances](huge_distances.md) | fixed | wrong answer | A distance beyond the range of a 32-bit float was shown as another number |
| [hyphenated_word_in_no_fragment](hyphenated_word_in_no_fragment.md) | fixed | wrong answer | A word that a line's end divided had no highlight, and was in no sentence |
| [import_all_keeps_deleted_rows](import_all_keeps_deleted_rows.md) | fixed | wrong answer | After a rehearsal, a move kept rows that had been deleted since |
| [import_loses_inner_range_index](import_loses_inner_range_index.md) | fixed | wrong answer | A Parquet import lost a range that was not the first level of an index |
| [import_loses_range_index](import_loses_range_index.md) | fixed | wrong answer | A Parquet import lost a column that pandas kept as a range |
| [import_misreads](import_misreads.md) | fixed | wrong answer | An import misread durations, pandas' default JSON and an emptied namespace |
| [import_misreads_ordinary_files](import_misreads_ordinary_files.md) | fixed | wrong answer | `freshet import` gave ordinary files wrong types, and reported success |
| [import_mixes_periods](import_mixes_periods.md) | fixed | wrong answer | Periods of pandas were imported as bare counts, even in different units |
| [import_mixes_two_models](import_mixes_two_models.md) | fixed | wrong answer | An import put one model's vectors under another, and left others' writes unembedded |
| [import_resend_passes_the_gap](import_resend_passes_the_gap.md) | fixed | wrong answer | An import's resend created a namespace again that had been deleted as a repair |
| [import_splits_a_batch_in_doubt](import_splits_a_batch_in_doubt.md) | fixed | wrong answer | An import split a batch that had already been applied, and a deleted row came back |
| [import_takes_guid_for_array](import_takes_guid_for_array.md) | fixed | wrong answer | An import took a word in braces for an array |
| [initials_across_a_line_break](initials_across_a_line_break.md) | fixed | wrong answer | Under the legal tokenizer, a citation that wrapped between two initials was not found |
| [initials_after_single_quote](initials_after_single_quote.md) | fixed | wrong answer | Under the legal tokenizer, initials after an opening single quote were not found |
| [initials_by_case](initials_by_case.md) | fixed | wrong answer | The legal tokenizer joined two letters before any capitalised word, so a phrase could miss its own text |
| [json_import_rounds_decimals](json_import_rounds_decimals.md) | fixed | wrong answer | An import of JSON rounded long decimals silently |
| [lag_is_zero_after_a_restart](lag_is_zero_after_a_restart.md) | fixed | wrong answer | The lag began at zero whenever a following backup started |
| [large_integer](large_integer.md) | fixed | wrong answer | A float attribute rounded large integers |
| [late_fetch_is_misjudged](late_fetch_is_misjudged.md) | fixed | wrong answer | The guard against late fetches refused harmless ones, and passed harmful ones after a restart |
| [legal_misses_listed_spellings](legal_misses_listed_spellings.md) | fixed | wrong answer | The `legal` tokenizer missed four kinds of spelling that it promises |
| [lifted_hold_gets_500](lifted_hold_gets_500.md) | fixed | wrong answer | Lifting the hold of a damaged or revoked namespace worked, but got a 500 |
| [like_compares_two_models](like_compares_two_models.md) | fixed | wrong answer | `like` ranked two models' vectors against each other |
| [listing_leaves_its_prefix](listing_leaves_its_prefix.md) | fixed | wrong answer | On SeaweedFS 4.18, a listing that started before its prefix gave keys without it |
| [listing_misses_name_being_deleted](listing_misses_name_being_deleted.md) | fixed | wrong answer | A listing with deleted names left out one that was deleted meanwhile |
| [listing_stops_silently](listing_stops_silently.md) | fixed | wrong answer | A listing stopped at ten million keys as if it were whole |
| [live_namespace_is_listed_as_deleted](live_namespace_is_listed_as_deleted.md) | fixed | wrong answer | A namespace that had just been created was listed as deleted |
| [llamaindex_image_hides_texts](llamaindex_image_hides_texts.md) | fixed | wrong answer | One image hid every text from the LlamaIndex example |
| [load_skips_the_limits_of_a_row](load_skips_the_limits_of_a_row.md) | fixed | wrong answer | A load stored a row that a write refuses |
| [long_decomposed_word_is_lost](long_decomposed_word_is_lost.md) | fixed | wrong answer | A long word in NFD was never indexed |
| [long_integers_tie](long_integers_tie.md) | fixed | wrong answer | A score could not tell apart integers above 2^53 that round to one float |
| [long_number](long_number.md) | fixed | wrong answer | The number 1, spelled with 700,000 zeros and an exponent, was stored as 0 |
| [long_scores_at_extremes](long_scores_at_extremes.md) | fixed | wrong answer | Long scores that overflowed or underflowed could put rows out of order, or out of an answer |
| [long_token](long_token.md) | fixed | wrong answer | A filter ignored a word that was too long to index |
| [lucky_estimates](lucky_estimates.md) | fixed | wrong answer | Estimates that were only lucky ruled out rows of the answer |
| [match_across_fragments_has_no_highlight](match_across_fragments_has_no_highlight.md) | fixed | wrong answer | A match that spans fragments gets no highlight |
| [max_dist_misses_equal_vector](max_dist_misses_equal_vector.md) | fixed | wrong answer | Under the cosine, `max_dist: 0` missed an equal vector |
| [mean_outside_its_values](mean_outside_its_values.md) | fixed | wrong answer | `Avg` could exceed `Max` |
| [metadata_shows_half_an_update](metadata_shows_half_an_update.md) | fixed | wrong answer | The metadata showed half of an update |
| [metric_is_not_exported](metric_is_not_exported.md) | fixed | wrong answer | An export lost the metric of a namespace that had no vector yet |
| [mixed_leases](mixed_leases.md) | fixed | wrong answer | A node without a lease passed on stale answers from an owner that had one |
| [mixed_traffic](mixed_traffic.md) | fixed | wrong answer | One client's easy queries lowered another's recall |
| [multi_vector_forgets_its_metric](multi_vector_forgets_its_metric.md) | fixed | wrong answer | A multi-vector lost its metric, or fixed it too early |
| [negative_overflow_shifts_page](negative_overflow_shifts_page.md) | fixed | wrong answer | A negative overflow beside a small part shifted every later page |
| [new_copy_gets_abandoned_snapshot](new_copy_gets_abandoned_snapshot.md) | fixed | wrong answer | A new copy got the snapshot of an abandoned one |
| [normalising_loses_words](normalising_loses_words.md) | fixed | wrong answer | Once East Asian text was normalised, `Plan` no longer found `Plan①` |
| [not_of_no_tokens](not_of_no_tokens.md) | fixed | wrong answer | `Not` of a text with no tokens left nothing out |
| [old_sdk_is_told_not_found](old_sdk_is_told_not_found.md) | fixed | wrong answer | A 404 for a path made a live namespace seem absent |
| [older_sdks_applied_write_gets_404](older_sdks_applied_write_gets_404.md) | fixed | wrong answer | An older SDK's applied write ended in a 404, and its applied commit in a 409 |
| [one_restore_undoes_a_deletion](one_restore_undoes_a_deletion.md) | fixed | wrong answer | One restore brought a namespace back again after its deletion |
| [other_receipts](other_receipts.md) | fixed | wrong answer | Receipts were accepted under another object's name, so a keyed write was applied twice |
| [pages_across_a_merge](pages_across_a_merge.md) | fixed | wrong answer | Two pages of one ANN ranking can share or skip a row if the rows are indexed or merged between them |
| [pages_across_warming](pages_across_warming.md) | fixed | wrong answer | Two ANN pages by offset can share or skip a row if only one of them finds a sieve in memory |
| [paging](paging.md) | fixed | wrong answer | Pages of one ANN ranking overlapped though nothing had changed |
| [partial_delete_lets_patch_save_rows](partial_delete_lets_patch_save_rows.md) | fixed | wrong answer | A patch kept rows from a partial delete in the same write |
| [partial_patch_never_ends](partial_patch_never_ends.md) | fixed | wrong answer | A partial patch by filter took the same rows for ever |
| [partition_is_judged_by_spelling](partition_is_judged_by_spelling.md) | fixed | wrong answer | An import missed a partition or a Delta table, depending on how its path was spelt |
| [partly_composed_word_is_missed](partly_composed_word_is_missed.md) | fixed | wrong answer | A word was missed if only some of its accents were composed |
| [percentile_takes_next_rank](percentile_takes_next_rank.md) | fixed | wrong answer | `ApproxPercentile` gave the next value for some shares |
| [phrase_misses_its_text](phrase_misses_its_text.md) | fixed | wrong answer | Under the legal tokenizer, a phrase could miss the text that it was copied from |
| [plain_search_bends_exact_walk](plain_search_bends_exact_walk.md) | fixed | wrong answer | Somebody's plain search changed the later pages of an exact walk |
| [poll_restarts_failed_copy](poll_restarts_failed_copy.md) | fixed | wrong answer | Polls of one copy gave different endings |
| [possessive_ends_no_sentence](possessive_ends_no_sentence.md) | fixed | wrong answer | Under the legal tokenizer, a sentence that ended in `'s.` or `n't.` ran into the next |
| [possessive_joins_next_initials](possessive_joins_next_initials.md) | fixed | wrong answer | Under the legal tokenizer, the `s` of some possessives was joined to the next initials |
| [possessive_of_initials](possessive_of_initials.md) | fixed | wrong answer | Under the legal tokenizer, the phrases `the US's` and `the U.S.'s` do not find each other |
| [prefix_longer_than_stem](prefix_longer_than_stem.md) | fixed | wrong answer | Under stemming, a prefix that was longer than the stem found nothing |
| [probe_ends_too_soon](probe_ends_too_soon.md) | fixed | wrong answer | A follower took a false 404, or a lost entry beside an old floor, for the end of the log |
| [range_with_odd_name_is_lost](range_with_odd_name_is_lost.md) | fixed | wrong answer | A Parquet import lost a range whose name was a number, or a column's |
| [readings_stop_silently](readings_stop_silently.md) | fixed | wrong answer | Under `legal`, spaced initials are not found after very many others |
| [refused_copy_revives_source](refused_copy_revives_source.md) | fixed | wrong answer | After a refused copy, another one got the rows of a deleted source |
| [reranker_skips_unreturned_text](reranker_skips_unreturned_text.md) | fixed | wrong answer | A reranking by a path or a misspelt name was silently left out |
| [resend_after_lost_reply](resend_after_lost_reply.md) | fixed | wrong answer | One lost reply let an official SDK's resend bring a deleted row back |
| [resend_over_quota](resend_over_quota.md) | fixed | wrong answer | The resend of an applied write got a 403 at its key's quota, which says that nothing was applied |
| [resent_start_copies_again](resent_start_copies_again.md) | fixed | wrong answer | A keyed start of a copy that was resent after five minutes made the copy again |
| [resent_write_is_never_counted](resent_write_is_never_counted.md) | fixed | wrong answer | A write whose resend alone is answered counts no bytes in the usage |
| [restore_hides_branch_from_prefix](restore_hides_branch_from_prefix.md) | withdrawn | wrong answer | Before `format-7`, a restore made a written branch pass for a hold |
| [restore_passes_over_changed_copy](restore_passes_over_changed_copy.md) | fixed | wrong answer | A restore over a changed copy restored nothing, and exited with 0 |
| [restored_hold_is_searched](restored_hold_is_searched.md) | fixed | wrong answer | A search by prefix showed the rows of a restored hold |
| [restored_namespace_is_not_listed](restored_namespace_is_not_listed.md) | fixed | wrong answer | Listings left out a restored namespace |
| [revoked_log_is_never_digested](revoked_log_is_never_digested.md) | fixed | wrong answer | A resend was applied again after five minutes, if a deletion could not keep its receipt |
| [revoked_past_is_called_damage](revoked_past_is_called_damage.md) | fixed | wrong answer | A refused key in the log was taken for damage |
| [revoked_rows_still_come_back](revoked_rows_still_come_back.md) | fixed | wrong answer | A late attempt with no key brought back a namespace that was deleted under a revoked key |
| [rotation](rotation.md) | fixed | wrong answer | At some lengths of vector no effort was enough, and the reported recall was false |
| [rotation_hides_inherited_namespaces](rotation_hides_inherited_namespaces.md) | fixed | wrong answer | A handover of a prefix did not hold for the old tenant's longer prefixes |
| [same_word_other_token](same_word_other_token.md) | fixed | wrong answer | Keyword search missed words that a reader could see |
| [schema_flag_drops_other_paths](schema_flag_drops_other_paths.md) | fixed | wrong answer | `--schema` dropped an export's other paths and embeddings |
| [score_rounding](score_rounding.md) | fixed | wrong answer | Scores were rounded to 32 bits before rows were ranked, so times a second apart came in the wrong order |
| [scores_at_the_cap](scores_at_the_cap.md) | fixed | wrong answer | A sum that only rounded to the greatest score ranked above greater sums that were cut to it |
| [scores_stop_short](scores_stop_short.md) | fixed | wrong answer | Scores stopped at 1e300, so the greatest floats tied and came in the order of their ids |
| [sentence_cut_in_a_name](sentence_cut_in_a_name.md) | fixed | wrong answer | Under the legal tokenizer, a sentence ended inside a name or a citation |
| [shown_ahead_of_the_floor](shown_ahead_of_the_floor.md) | fixed | wrong answer | A query can show a deletion that the floor does not mention, and an older head then undoes it unnoticed |
| [signs_beside_a_near_row](signs_beside_a_near_row.md) | fixed | wrong answer | Signs ruled out too many rows when the nearest row was far nearer than the rest |
| [slow_upload_outlasts_key](slow_upload_outlasts_key.md) | fixed | wrong answer | A slow upload outlasted the five minutes of its key, and was applied a second time |
| [small_promises](small_promises.md) | fixed | wrong answer | A fusion ignored `top_k`, the legal tokenizer missed spellings of initials, and a schema at its limits was refused |
| [spanning_highlights_still_empty](spanning_highlights_still_empty.md) | fixed | wrong answer | Some matches that span fragments still had no highlight |
| [split_import_mixes_duration_units](split_import_mixes_duration_units.md) | fixed | wrong answer | With `--namespace-column`, two imports still mixed the units of a duration |
| [spread_pages_follow_the_cache](spread_pages_follow_the_cache.md) | fixed | wrong answer | Pages of a spread namespace repeat a row when a holder stops |
| [stale_hint](stale_hint.md) | fixed | wrong answer | A low effort outlived the queries and the rows that it was learned from |
| [stale_on_an_old_copy](stale_on_an_old_copy.md) | fixed | wrong answer | For a second or two, a node that was led to an old copy of the bucket answered from it |
| [stamp_across_namespaces_is_too_late](stamp_across_namespaces_is_too_late.md) | fixed | wrong answer | A branch as of a query across namespaces had rows that the query never saw |
| [stamp_goes_back](stamp_goes_back.md) | fixed | wrong answer | A query gave a stamp from before acknowledged writes |
| [starting_effort](starting_effort.md) | fixed | wrong answer | The cautious starting effort found half of the nearest rows |
| [sum_loses_small_values](sum_loses_small_values.md) | fixed | wrong answer | A sum of floats lost its small values if larger ones of two sizes cancelled |
| [sum_stops_at_greatest](sum_stops_at_greatest.md) | fixed | wrong answer | A sum or a score that overflowed was shown as the greatest float |
| [tokens_lowered_by_letter](tokens_lowered_by_letter.md) | fixed | wrong answer | A keyword search lowered each letter by itself, so `ΦΩΣ` did not find `φως` |
| [true_resets_text_options](true_resets_text_options.md) | fixed | wrong answer | `"full_text_search": true` reset an attribute's options |
| [ts_copy_denies_its_source](ts_copy_denies_its_source.md) | fixed | wrong answer | After a client hangs up during a copy's swap, a later copy can get a 404 for a source that exists |
| [ts_copy_gets_deleted_source](ts_copy_gets_deleted_source.md) | fixed | wrong answer | A new copy that is deferred can get the rows of an abandoned copy's deleted source |
| [two_initials_before_a_word](two_initials_before_a_word.md) | fixed | wrong answer | The legal tokenizer left two spaced initials apart if the second had no period and a word followed |
| [typeset_signs](typeset_signs.md) | fixed | wrong answer | Under `legal`, `®`, `№` and `œ` hid a phrase |
| [undelete_leaves_receipts_behind](undelete_leaves_receipts_behind.md) | fixed | wrong answer | An undeletion brought back a log's rows without its receipts |
| [unknown_key_shifts_namespace](unknown_key_shifts_namespace.md) | fixed | wrong answer | An unknown sort key moved `$namespace` behind the next key |
| [unlisted_head](unlisted_head.md) | fixed | wrong answer | A head that was cut short vanished from the list of namespaces |
| [unloaded_log_loses_its_date](unloaded_log_loses_its_date.md) | fixed | wrong answer | A namespace that had only a log, and was deleted unloaded, lost its `created_at` and its past |
| [upsert_of_read_row_keeps_old_vector](upsert_of_read_row_keeps_old_vector.md) | fixed | wrong answer | A row that was read and written back kept its old text's vector |
| [usage_counts_twice](usage_counts_twice.md) | fixed | wrong answer | A write whose resend was also answered counted twice in the usage |
| [usage_misses_folded_rows](usage_misses_folded_rows.md) | fixed | wrong answer | A listing with sizes left out rows that had just been indexed |
| [vector_forgets_its_model](vector_forgets_its_model.md) | fixed | wrong answer | A vector can be filled by two models |
| [verify_beside_a_copy](verify_beside_a_copy.md) | fixed | wrong answer | `freshet verify` can call a sound namespace damaged if a copy fills it meanwhile |
| [verify_beside_following_reports_damage](verify_beside_following_reports_damage.md) | fixed | wrong answer | `verify` and `backups list` took a backup that had expired for a damaged one |
| [verify_passes_damage](verify_passes_damage.md) | fixed | wrong answer | `verify` passed a lost namespace, a damaged roster, and another tenant's log entry, which was then served |
| [verify_passes_lost_live_keys](verify_passes_lost_live_keys.md) | fixed | wrong answer | `verify` passed a namespace that listings left out |
| [versus_joined_to_initials](versus_joined_to_initials.md) | fixed | wrong answer | The legal tokenizer joined the `v.` of a caption to the initials before it |
| [waits_look_busy](waits_look_busy.md) | fixed | wrong answer | Without a lease, a node that was half idle took itself for busy |
| [weights_cut_short](weights_cut_short.md) | fixed | wrong answer | Extreme weights and constants, and flat curves, put rows out of order |
| [whole_decimal_in_struct_becomes_a_float](whole_decimal_in_struct_becomes_a_float.md) | fixed | wrong answer | A whole decimal in a struct became a float |
| [word_with_empty_stem_is_lost](word_with_empty_stem_is_lost.md) | fixed | wrong answer | Words whose stem is empty were never indexed |
| [wrapped_line_ends_sentence](wrapped_line_ends_sentence.md) | fixed | wrong answer | A line break ends a sentence, though the line was only wrapped |
| [write_after_enabling_has_no_stamp](write_after_enabling_has_no_stamp.md) | fixed | wrong answer | A row that was written just after `format-8` was turned on had no stamp |
| [zero_query_ends_after_one_page](zero_query_ends_after_one_page.md) | fixed | wrong answer | A cursor ended after one page for a query of zeros |
| [alerts_search_legal_holds](alerts_search_legal_holds.md) | fixed | security | The recipe for alerts searched legal holds, and so did a token for a prefix |
| [backup_gets_clusters_token](backup_gets_clusters_token.md) | fixed | security | The cluster's session token went to the backups' store |
| [branch_leaves_its_key](branch_leaves_its_key.md) | fixed | security | A branch could ask to do without its source's key |
| [branch_names_foreign_parent](branch_names_foreign_parent.md) | fixed | security | A branch that was made across tenants showed its source's name, or that tenant's id |
| [canary_has_another_key_version](canary_has_another_key_version.md) | fixed | security | A revocation was missed after a key's rotation |
| [copy_drops_attributes_without_right](copy_drops_attributes_without_right.md) | fixed | security | A key that may not delete dropped attributes by a copy |
| [copy_drops_vector_of_same_name](copy_drops_vector_of_same_name.md) | fixed | security | A key that may not delete replaced a vector by a copy |
| [dropped_field_stays_inside_a_list](dropped_field_stays_inside_a_list.md) | fixed | security | A dropped field stayed inside a list |
| [empty_array](empty_array.md) | fixed | security | An empty array became null if it was the first value of its attribute |
| [erase_misses_folders](erase_misses_folders.md) | fixed | security | `backups erase` left rows on a store that lists folder by folder |
| [excluded_path_is_returned](excluded_path_is_returned.md) | fixed | security | An excluded path was returned inside its `json` value |
| [failed_log_line_kills_its_task](failed_log_line_kills_its_task.md) | fixed | security | A log that failed ended vital loops, and one that stalled hung the node |
| [first_write_drops_key](first_write_drops_key.md) | fixed | security | A first write with a customer's key and no rows threw the key away |
| [gap_revives_revoked_key](gap_revives_revoked_key.md) | fixed | security | A gap in the key file gave a revoked key the next entry's rights |
| [groups_return_rows_unaudited](groups_return_rows_unaudited.md) | fixed | security | Groups and the recall call returned rows that were not logged |
| [header_loosens_tokens_filter](header_loosens_tokens_filter.md) | fixed | security | A token's holder could loosen its filter with `Freshet-Tenant` |
| [heirs_second_key_is_no_handover](heirs_second_key_is_no_handover.md) | fixed | security | A tenant's old name can reach its heir's rows, if the inheriting entry is deleted before the handover |
| [holder_loosens_tokens_filter](holder_loosens_tokens_filter.md) | fixed | security | A token's holder could loosen its filter with `unknown_attributes` |
| [key_file_fails_open](key_file_fails_open.md) | fixed | security | One syntax error in the key file kept every revoked key working |
| [key_file_mistake_widens](key_file_mistake_widens.md) | fixed | security | A mistake in the key file kept a key that was commented out, or took a key's limits off |
| [lone_revoked_reader_opens_prefix](lone_revoked_reader_opens_prefix.md) | fixed | security | A reader's revoked entry opened a departed tenant's prefix |
| [metadata_service_asked](metadata_service_asked.md) | fixed | security | The metadata service could be asked in spite of `AWS_EC2_METADATA_DISABLED` |
| [narrowed_key_still_deletes](narrowed_key_still_deletes.md) | fixed | security | A DELETE with a late body escaped `no_delete` |
| [nested_prefixes](nested_prefixes.md) | fixed | security | One tenant's prefix silently covered another's |
| [one_tenants_backup_names_all](one_tenants_backup_names_all.md) | fixed | security | A backup of one tenant had the names of all the others |
| [prefix_opens_after_restore](prefix_opens_after_restore.md) | fixed | security | A restore opened a departed tenant's prefix |
| [prefix_opens_at_restart](prefix_opens_at_restart.md) | fixed | security | A restart let `acme-` read `acme-labs-` |
| [prefix_search_reads_holds](prefix_search_reads_holds.md) | fixed | security | A search by prefix showed the rows of legal holds |
| [prefix_still_reads_some_holds](prefix_still_reads_some_holds.md) | fixed | security | A search by prefix still showed the rows of some holds |
| [quoted_name_blocks_revocation](quoted_name_blocks_revocation.md) | fixed | security | One customer's name kept another's key from being revoked |
| [reader_keeps_departed_prefix_open](reader_keeps_departed_prefix_open.md) | fixed | security | A read key kept a departed tenant's prefix open to newcomers |
| [rebuild_tells_token_the_size](rebuild_tells_token_the_size.md) | fixed | security | A 409 told a token the number of rows |
| [refusal_is_stored_without_key](refusal_is_stored_without_key.md) | fixed | security | A refused first write's value was stored without the customer's key |
| [rename_opens_inner_tenant](rename_opens_inner_tenant.md) | fixed | security | Handing a prefix over opened other tenants, and some passed unasked |
| [renamed_reader_opens_departed_prefix](renamed_reader_opens_departed_prefix.md) | fixed | security | A read key with `inherits` opened a departed tenant's prefix |
| [replacement_committed_without_the_right](replacement_committed_without_the_right.md) | fixed | security | A key that may not delete could commit another key's replacement |
| [resumed_restore_ignores_rekey](resumed_restore_ignores_rekey.md) | fixed | security | A resumed restore succeeded, with a namespace under the old key |
| [resumed_restore_keeps_old_key](resumed_restore_keeps_old_key.md) | fixed | security | A resumed restore left segments under the old key |
| [returned_name_leaves_rows_open](returned_name_leaves_rows_open.md) | fixed | security | A tenant that comes back to a prefix which it had handed over gets a 403 once its heir leaves |
| [returning_tenant_gets_heirs_rows](returning_tenant_gets_heirs_rows.md) | fixed | security | A prefix's earlier tenant, or its heir, got a later tenant's rows |
| [revocation_is_missed](revocation_is_missed.md) | fixed | security | A revocation in other words was taken for an outage |
| [revocation_misses_a_mounted_key_file](revocation_misses_a_mounted_key_file.md) | fixed | security | A revocation did not reach a key file that a container had mounted by itself |
| [revoked_key](revoked_key.md) | fixed | security | A revoked key could read and delete for two hours, by sending its body slowly |
| [revoked_key_leaves_prefix_open](revoked_key_leaves_prefix_open.md) | fixed | security | A revoked read key opened another tenant's prefix to its tenant's write key |
| [revoked_prefix_is_given_away](revoked_prefix_is_given_away.md) | fixed | security | A new tenant silently got a revoked tenant's prefix and rows |
| [rival_restore_leaves_other_key](rival_restore_leaves_other_key.md) | fixed | security | A rival restore left rows outside the customer's key |
| [spoiled_entry_leads_to_departed_tenant](spoiled_entry_leads_to_departed_tenant.md) | fixed | security | After one slip in the key file, the tool's advice opened a departed customer's rows |
| [store_echoes_token_into_log](store_echoes_token_into_log.md) | fixed | security | A session token that the store echoed reached the log |
| [strangers](strangers.md) | fixed | security | Callers with no key could evict a node, close its port or exhaust its memory |
| [tokens_subquery_misses_hidden_lists](tokens_subquery_misses_hidden_lists.md) | fixed | security | Under a token, `NotIn` of a subquery returned a sealed document |
| [tools_key_becomes_admin_key](tools_key_becomes_admin_key.md) | fixed | security | A client's key that was left in a shell became a node's admin key |
| [undeclared_path_reads_as_null](undeclared_path_reads_as_null.md) | fixed | security | Across namespaces, an undeclared path read as null, and so passed a token's filter |
| [unlisted_name_is_not_erased](unlisted_name_is_not_erased.md) | fixed | security | On SeaweedFS, a purge or an erasure of `docs.versions` left its rows |
| [woken_node_serves_metrics](woken_node_serves_metrics.md) | fixed | security | A node that woke from a pause served its metrics to a revoked key |
| [woken_node_serves_revoked_rows](woken_node_serves_revoked_rows.md) | fixed | security | A node that woke from a pause answered a query under a revoked key |
| [woken_node_takes_revoked_key](woken_node_takes_revoked_key.md) | fixed | security | A node that woke from a pause served a revoked key |
| [abandoned_reads_stay](abandoned_reads_stay.md) | fixed | crash or hang | What an indexer's abandoned job had read stayed in memory beside the next job's |
| [arriving_messages_fill_memory](arriving_messages_fill_memory.md) | fixed | crash or hang | Bodies that several routers forwarded at once killed their owner |
| [azure_branches_fill_memory](azure_branches_fill_memory.md) | fixed | crash or hang | On Azure, one key's branches took the node past its memory |
| [backlog_outgrows_memory](backlog_outgrows_memory.md) | fixed | crash or hang | A backlog of deletes took four times its charge, and stopped the queries of other namespaces |
| [backup_hangs_on_folder](backup_hangs_on_folder.md) | fixed | crash or hang | A folder that refused a file held a backup up for minutes |
| [cache_fills_a_full_node](cache_fills_a_full_node.md) | fixed | crash or hang | Open namespaces took the room of an empty cache, which then filled and killed the node |
| [copy_folds_null_vectors](copy_folds_null_vectors.md) | fixed | crash or hang | A copy or a branch just after a nullable vector was added killed an indexer, or the node |
| [costly_pattern](costly_pattern.md) | fixed | crash or hang | One request of 1.5 KB with a regular expression or a glob hung nodes |
| [deadly_job](deadly_job.md) | fixed | crash or hang | Acknowledged writes made jobs that killed each indexer in turn |
| [deadly_request](deadly_request.md) | fixed | crash or hang | The router resent a deadly request until every node was dead |
| [declared_path_swells_a_write](declared_path_swells_a_write.md) | fixed | crash or hang | Binding made values that nobody was charged for |
| [deletion_outgrows_node](deletion_outgrows_node.md) | fixed | crash or hang | Deleting a namespace that was set aside failed, and took its node past its memory |
| [dev_overcommits_memory](dev_overcommits_memory.md) | fixed | crash or hang | Each node of `freshet dev` took all of the machine's memory for its own limit |
| [distinct_words_outgrow_a_fold](distinct_words_outgrow_a_fold.md) | fixed | crash or hang | A write of words that never repeat killed the indexer that folded it |
| [errors_quote_long_strings](errors_quote_long_strings.md) | fixed | crash or hang | The error about a long string took twelve times its size, and killed a node |
| [filter_sets_fill_memory](filter_sets_fill_memory.md) | fixed | crash or hang | A filter of many parts killed a node, with a set of rows for each part |
| [first_write_never_set_aside](first_write_never_set_aside.md) | fixed | crash or hang | A namespace whose first write killed nodes was never set aside, and could not be deleted |
| [forwarded_crowd_fills_memory](forwarded_crowd_fills_memory.md) | fixed | crash or hang | Thousands of small writes that other nodes passed on killed their owner |
| [greedy_body](greedy_body.md) | fixed | crash or hang | One write of 140 KB killed a node while it was parsed |
| [greedy_query](greedy_query.md) | fixed | crash or hang | One query of about 100 bytes from a read-only key killed a node |
| [highlights_copy_the_score](highlights_copy_the_score.md) | fixed | crash or hang | Each highlight copied its query's score, and one query killed a node |
| [inherited_receipts_fill_memory](inherited_receipts_fill_memory.md) | fixed | crash or hang | Inherited receipts took a node past its memory |
| [job_outgrows_a_late_indexer](job_outgrows_a_late_indexer.md) | fixed | crash or hang | A merge that was planned before a small indexer joined took all of that indexer's memory |
| [large_segment_never_reaches_folder](large_segment_never_reaches_folder.md) | fixed | crash or hang | On a slow disk, a large segment was begun again for ever |
| [lasting_memory](lasting_memory.md) | fixed | crash or hang | Memory that nobody was charged for killed nodes, or shut other tenants out |
| [late_path_rebuilds_the_tail](late_path_rebuilds_the_tail.md) | fixed | crash or hang | A late or foreign path had the whole tail built again |
| [load_job_outgrows_its_process](load_job_outgrows_its_process.md) | fixed | crash or hang | A load's job took a node, or an indexer, past its memory |
| [long_strings_fill_memory](long_strings_fill_memory.md) | fixed | crash or hang | Long strings that begin alike made a namespace too large to open |
| [memory_watch_ends_unseen](memory_watch_ends_unseen.md) | fixed | crash or hang | A node that was once out of file descriptors never watched its memory again |
| [old_directories_fill_memory](old_directories_fill_memory.md) | fixed | crash or hang | Long strings that an earlier build had indexed still killed small nodes and indexers |
| [old_entry_fills_a_small_node](old_entry_fills_a_small_node.md) | fixed | crash or hang | The check of a head read an old log entry whole, however large |
| [one_write_poisons](one_write_poisons.md) | fixed | crash or hang | One write within every limit left a namespace that killed each node that opened it |
| [order_by_long_strings](order_by_long_strings.md) | fixed | crash or hang | One query that ordered by long strings killed a node |
| [partial_patch_of_embedded_text_never_ends](partial_patch_of_embedded_text_never_ends.md) | fixed | crash or hang | A partial patch of an embedded text never ended |
| [pinned_blocks_fill_memory](pinned_blocks_fill_memory.md) | fixed | crash or hang | Cold vector searches killed a node with the blocks and records that they fetched |
| [restore_overruns_memory](restore_overruns_memory.md) | fixed | crash or hang | A restore's folds overran `--memory` |
| [roster_writer_spins](roster_writer_spins.md) | fixed | crash or hang | A node kept proposing sponsors that the roster could not take, without a pause |
| [scattered_ids_fill_memory](scattered_ids_fill_memory.md) | fixed | crash or hang | A small write with scattered ids killed the owner of a large namespace, after it was logged |
| [scattered_reads_fill_memory](scattered_reads_fill_memory.md) | fixed | crash or hang | Several keys that read long vectors from the bucket killed a small node |
| [schemas_fill_the_log](schemas_fill_the_log.md) | fixed | crash or hang | Tiny changes of a wide schema made a log that no node could replay |
| [scoring_cannot_be_stopped](scoring_cannot_be_stopped.md) | fixed | crash or hang | Some scores and prefixes kept a thread long after their client had gone |
| [selected_ids_fill_memory](selected_ids_fill_memory.md) | fixed | crash or hang | A delete by filter that matched millions of rows killed a node |
| [small_nodes_pass_their_limit](small_nodes_pass_their_limit.md) | fixed | crash or hang | Nodes of 256 and 512 MiB passed their limit, even in ordinary use |
| [small_patch_fills_memory](small_patch_fills_memory.md) | fixed | crash or hang | A patch of 30 KB filled a node's memory |
| [small_queries_fill_memory](small_queries_fill_memory.md) | fixed | crash or hang | A burst of queries of under 32 KiB took a node past its memory |
| [takeover_of_many_backlogs](takeover_of_many_backlogs.md) | fixed | crash or hang | A node that inherited many full backlogs at once died each time that it started |
| [ties_fill_memory](ties_fill_memory.md) | fixed | crash or hang | One query for ten rows killed a node, if millions tied for the last place |
| [tokens_filter_fills_memory](tokens_filter_fills_memory.md) | fixed | crash or hang | One query with a token took a node past its memory |
| [two_deadly_jobs](two_deadly_jobs.md) | fixed | crash or hang | Two jobs that killed indexers were never set aside for long |
| [uncharged_lists_add_up](uncharged_lists_add_up.md) | fixed | crash or hang | Orders over many segments, and long shortlists, kept lists that nothing counted |
| [undescribed_update_hangs](undescribed_update_hangs.md) | fixed | crash or hang | An update whose namespace could not be described hung, and was reported as of unknown outcome |
| [unfinished_requests_fill_memory](unfinished_requests_fill_memory.md) | fixed | crash or hang | A few keys killed a node with small requests that they never finished |
| [work_that_counted_nothing](work_that_counted_nothing.md) | fixed | crash or hang | Empty gzip blocks, long comparisons and nested scores could not be stopped |
| [any_amazon_host_gets_the_crc](any_amazon_host_gets_the_crc.md) | fixed | lost service | No node started on another store behind a host name of Amazon's |
| [article_reads_many_rows](article_reads_many_rows.md) | fixed | lost service | A legal token filter with the word `a` read thousands of rows, and could time out |
| [autoscaling_stops_all_but_one](autoscaling_stops_all_but_one.md) | fixed | lost service | The upgrade that turned the chart's autoscaler on stopped every node but one |
| [backlog_ends_in_final_503](backlog_ends_in_final_503.md) | fixed | lost service | A backlog that was full for 75 s ended an SDK's call with an unknown outcome |
| [backup_name_too_long](backup_name_too_long.md) | fixed | lost service | A name of 128 capitals failed every backup to a folder |
| [backup_rewrites_one_canary](backup_rewrites_one_canary.md) | fixed | lost service | A backup rewrote one object for each namespace |
| [blank_page_is_damage](blank_page_is_damage.md) | fixed | lost service | A proxy's blank page passed for a damaged object, so a sound namespace answered 500 for a while |
| [blank_row_in_partition_stops_import](blank_row_in_partition_stops_import.md) | fixed | lost service | A row of empty cells stopped an import in a partition's folder |
| [brownout_evicts_sound_nodes](brownout_evicts_sound_nodes.md) | fixed | lost service | Sound nodes evicted each other while the bucket failed most requests |
| [bursts_of_copies](bursts_of_copies.md) | fixed | lost service | Hundreds of branches of one source took over a minute, and many got a 503 |
| [bursts_stay_overloaded](bursts_stay_overloaded.md) | fixed | lost service | Without a lease, a node went on refusing queries at a load that it could carry |
| [busy_node_warms_standbys](busy_node_warms_standbys.md) | fixed | lost service | A busy node warmed any number of large standbys at once |
| [checks_at_start_list_each_read](checks_at_start_list_each_read.md) | fixed | lost service | No node could start on a slow store, and all started slowly |
| [cold_queue_never_drains](cold_queue_never_drains.md) | fixed | lost service | After a burst, queries that read the bucket were never answered again |
| [copied_begin_ends_load](copied_begin_ends_load.md) | fixed | lost service | A copy of a load's beginning took the load from its client |
| [copies_lengthen_the_stores_queue](copies_lengthen_the_stores_queue.md) | fixed | lost service | A store that queued, or was gone, was sent a copy of nearly every request |
| [copy_of_unopened_source](copy_of_unopened_source.md) | fixed | lost service | A copy of a source whose head or log was damaged got a 503 for ever |
| [crash_loop_sets_aside](crash_loop_sets_aside.md) | fixed | lost service | Five minutes of nodes dying for another reason set a sound namespace aside for minutes more |
| [cut_link_stops_copies](cut_link_stops_copies.md) | fixed | lost service | One cut link between two nodes stopped every copy and branch between their namespaces |
| [cut_link_stops_indexing](cut_link_stops_indexing.md) | fixed | lost service | One cut link between a node and an indexer stopped that node's indexing, and then its writes |
| [damaged_note_stops_backups](damaged_note_stops_backups.md) | fixed | lost service | One damaged note in an archive stopped every backup, or all pruning |
| [damaged_record_hides_the_rest](damaged_record_hides_the_rest.md) | fixed | lost service | One damaged object hid the rest of the audit log, and all usage |
| [deferred_body_is_lost](deferred_body_is_lost.md) | fixed | lost service | One kill of a lone node failed a current SDK's call |
| [delete_by_pattern_refused](delete_by_pattern_refused.md) | fixed | lost service | A delete by a pattern got a 413 on a namespace larger than the memory for requests |
| [delete_refused_over_quota](delete_refused_over_quota.md) | fixed | lost service | A key over its `max_namespace_bytes` could not delete rows if its write also had an empty list of upserts |
| [deleted_prefix_note_comes_back](deleted_prefix_note_comes_back.md) | fixed | lost service | A departed customer's note came back after it was deleted |
| [deletion_misses_foreign_entry](deletion_misses_foreign_entry.md) | fixed | lost service | A deletion did not repair another cluster's entry that it could not read, or that landed later |
| [deletion_outwaits_its_receipts](deletion_outwaits_its_receipts.md) | fixed | lost service | A damaged namespace's deletion went on waiting for receipts that had expired |
| [deletion_refused_for_long](deletion_refused_for_long.md) | fixed | lost service | A damaged namespace could not be deleted for far more than five minutes while listings failed |
| [deposed_load_reports_damage](deposed_load_reports_damage.md) | fixed | lost service | A load's commit got a 500 from an owner that had been deposed |
| [dev_with_fewer_nodes](dev_with_fewer_nodes.md) | fixed | lost service | After a reboot, `freshet dev` with fewer nodes took no writes to most namespaces |
| [embedded_query_counts_twice](embedded_query_counts_twice.md) | fixed | lost service | `Embed` and `like` across namespaces counted twice against a key's rate |
| [empty_array_clashes_with_json](empty_array_clashes_with_json.md) | fixed | lost service | An empty array clashed with `json` across namespaces |
| [entry_beside_seal](entry_beside_seal.md) | fixed | lost service | The loss of an unacknowledged entry that had a seal beside it made its namespace answer 500 |
| [erase_counts_a_429](erase_counts_a_429.md) | fixed | lost service | `freshet erase` took a 429 for an attempt that may have been applied |
| [erase_waits_for_itself](erase_waits_for_itself.md) | fixed | lost service | `erase` waited for a lifted hold that it had yet to purge |
| [eviction_handed_to_suspect](eviction_handed_to_suspect.md) | fixed | lost service | A lone node could win a split, because the others asked it to evict itself |
| [example_lacks_the_filters_attribute](example_lacks_the_filters_attribute.md) | fixed | lost service | A token's `like` was refused if its example's namespace lacked an attribute of the filter |
| [expired_token_waits](expired_token_waits.md) | fixed | lost service | An expired session token did not stop a process at its start |
| [export_never_ends_on_a_slow_link](export_never_ends_on_a_slow_link.md) | fixed | lost service | An export, or an import, could never finish over a slow link |
| [failing_key_never_gives_424](failing_key_never_gives_424.md) | fixed | lost service | A key that the store refused with a 503 gave no 424, and its namespace could not be deleted |
| [fetch_counts_its_wait_twice](fetch_counts_its_wait_twice.md) | fixed | lost service | A deferred write that waited for a takeover on its own router could be refused as too old |
| [flatten_refuses_its_own_file](flatten_refuses_its_own_file.md) | fixed | lost service | `--flatten` refused a file that it had imported before |
| [flood_closes_tenants](flood_closes_tenants.md) | fixed | lost service | A flood of connections with no key closed tenants' idle connections |
| [floor_before_recorded_end](floor_before_recorded_end.md) | fixed | lost service | After one damaged object, a deposed claimant's floor made a sound namespace answer 500 |
| [floor_beyond_recorded_end](floor_beyond_recorded_end.md) | fixed | lost service | After both seals were lost, a replaced owner's floor made a sound namespace answer 500 |
| [fold_waits_for_idle_cores](fold_waits_for_idle_cores.md) | fixed | lost service | On a full machine a large write was never indexed, and the namespace refused all writes |
| [folder_marker_loops](folder_marker_loops.md) | fixed | lost service | A folder's marker made a listing go on for ever |
| [follower_of_other_build_gives_409](follower_of_other_build_gives_409.md) | fixed | lost service | A follower of another build gives a 409 for a text index that its owner has in full |
| [followers_lapse](followers_lapse.md) | fixed | lost service | Followers stopped answering 10 s after their owner died, even if the takeover was not done |
| [followers_reads_go_before_commits](followers_reads_go_before_commits.md) | fixed | lost service | Under a store's limit, followers' reads of the log went before commits |
| [foreign_entry_outlives_deletion](foreign_entry_outlives_deletion.md) | fixed | lost service | Another cluster's entry, left over from a deleted namespace, makes its true head look old |
| [foreign_floor_merged](foreign_floor_merged.md) | fixed | lost service | An owner merged another cluster's floor into its own, and its sound log then looked too short |
| [fourth_sponsor_shares_the_zone](fourth_sponsor_shares_the_zone.md) | fixed | lost service | With four sponsors, the loss of one zone needed an operator |
| [full_restart_under_a_limit](full_restart_under_a_limit.md) | fixed | lost service | After every process is killed, a bucket that throttles makes the recovery take over 20 s |
| [further_vectors_read_many_times](further_vectors_read_many_times.md) | fixed | lost service | A cold search of a further vector read its segments many times over |
| [given_up_openings_never_end](given_up_openings_never_end.md) | fixed | lost service | After an outage, small nodes read logs without end |
| [guard_refuses_own_export](guard_refuses_own_export.md) | fixed | lost service | The guard on rows that are written back refused a namespace's own export |
| [half_stored_entry_locks_namespace](half_stored_entry_locks_namespace.md) | fixed | lost service | A filling drive left namespaces that could be neither read nor deleted |
| [handover_fails_updates](handover_fails_updates.md) | fixed | lost service | An orderly stop failed updates of schemas and of settings with "outcome unknown" |
| [handover_not_seen_in_head](handover_not_seen_in_head.md) | fixed | lost service | A successor that was not told of its handover no longer recognised it in the head |
| [heirs_keep_a_node_short_for_good](heirs_keep_a_node_short_for_good.md) | fixed | lost service | Heirs kept a node short of memory for good |
| [idle_revoked_connections_block_tenant](idle_revoked_connections_block_tenant.md) | fixed | lost service | A revoked key's idle connections kept its tenant's places |
| [idle_spread_namespace_searched_alone](idle_spread_namespace_searched_alone.md) | fixed | lost service | The first query to an idle spread namespace was searched by one node alone |
| [import_never_fits_slow_model](import_never_fits_slow_model.md) | fixed | lost service | An import never fitted a slow model |
| [import_window_overestimated](import_window_overestimated.md) | fixed | lost service | An import that took its link for faster than it was gave up |
| [indexer_witness_blocks_failover](indexer_witness_blocks_failover.md) | fixed | lost service | When only an indexer bridged a partition, nobody was evicted and nothing was relayed |
| [indexers_evict_all_nodes](indexers_evict_all_nodes.md) | fixed | lost service | Indexers that could not reach the nodes evicted them all, again and again |
| [inherited_receipts_crowd](inherited_receipts_crowd.md) | fixed | lost service | Receipts that a node inherits can shut other keys out |
| [java_sdk_loses_refusals](java_sdk_loses_refusals.md) | fixed | lost service | The Java SDK could read no refusal of a change |
| [jitter_cuts_reads_off](jitter_cuts_reads_off.md) | fixed | lost service | A bucket whose delay varied was taken for a narrow link |
| [joint_schemas_fill_memory](joint_schemas_fill_memory.md) | fixed | lost service | Queries across many schemas outgrew a node's memory |
| [key_takes_impossible_prefix](key_takes_impossible_prefix.md) | fixed | lost service | `freshet key` made a key that reached nothing |
| [keyed_writes_after_a_stop](keyed_writes_after_a_stop.md) | fixed | lost service | An orderly stop failed about a second's worth of keyed writes |
| [keywords_scored_every_row](keywords_scored_every_row.md) | fixed | lost service | A keyword query scored every row until it had found enough |
| [killed_erase_and_damaged_catalog_stop_backups](killed_erase_and_damaged_catalog_stop_backups.md) | fixed | lost service | A killed erasure and a damaged catalog stopped all backups |
| [kms_reads_back](kms_reads_back.md) | fixed | lost service | Under S3's encryption with KMS, a write took twice as long |
| [large_refill_is_refused](large_refill_is_refused.md) | fixed | lost service | Deferring repeats failed some calls that had worked |
| [last_write_stays](last_write_stays.md) | fixed | lost service | Every namespace kept its last write in memory, until the node refused every tenant |
| [late_vector_fills_memory](late_vector_fills_memory.md) | fixed | lost service | One value of a new vector took memory for every earlier row |
| [later_page_gets_413](later_page_gets_413.md) | fixed | lost service | A later page got a 413 where the first had passed |
| [limit_per_refused](limit_per_refused.md) | fixed | lost service | `limit.per` got a 413 though its answer was small |
| [listing_waits_for_floor_writes](listing_waits_for_floor_writes.md) | fixed | lost service | A listing failed while the bucket refused writes |
| [listings_fill_memory](listings_fill_memory.md) | fixed | lost service | Listings took a node to twice its memory |
| [loan_origin_stops_older_build](loan_origin_stops_older_build.md) | withdrawn | lost service | A legal hold made during an upgrade left its source unreadable to the older build |
| [lone_survivor_blames_itself](lone_survivor_blames_itself.md) | fixed | lost service | The last of three processes took writes only after 6.5 s |
| [long_cold_query](long_cold_query.md) | fixed | lost service | An idle node never answered a query that needed over 12 seconds of reading |
| [long_copy_outlasts_its_token](long_copy_outlasts_its_token.md) | fixed | lost service | An SDK's copy that ran for over four minutes ended as "outcome unknown" |
| [long_prefix](long_prefix.md) | fixed | lost service | A read-only key stopped other tenants' listings and copies with a long prefix |
| [long_scores_refused](long_scores_refused.md) | fixed | lost service | A ranking of eight million rows by times in nanoseconds got a 413 on a node of 1 GiB |
| [long_shortlists_read_many_times](long_shortlists_read_many_times.md) | fixed | lost service | A cold search with a long shortlist read its segments many times over, and a deep one could outgrow a small node |
| [long_text_is_called_an_outage](long_text_is_called_an_outage.md) | fixed | lost service | A text that was too long for its model passed for an outage |
| [lost_pulses_stop_the_cluster](lost_pulses_stop_the_cluster.md) | fixed | lost service | A cluster that loses every pulse stops until a process is started |
| [lost_receipts](lost_receipts.md) | fixed | lost service | Lost receipts outlasted the deletion that is meant to repair a namespace |
| [lost_reply_fails_staged_part](lost_reply_fails_staged_part.md) | fixed | lost service | One lost reply failed a current SDK's part of a load |
| [lost_roster](lost_roster.md) | fixed | lost service | With the roster lost or damaged, no command could reach the data again |
| [misled_node_stops_sound_ones](misled_node_stops_sound_ones.md) | fixed | lost service | After an outage, one node on a copy of the bucket stopped the sound ones for good |
| [misled_pair_stops_sound_node](misled_pair_stops_sound_node.md) | fixed | lost service | Two nodes on a copy of the bucket stop the one that is still on the original |
| [misread_entry_rules_out_head](misread_entry_rules_out_head.md) | fixed | lost service | One reply with another cluster's entry made a sound namespace answer 500 until it was repaired |
| [misread_listing_rules_out_head](misread_listing_rules_out_head.md) | fixed | lost service | One flipped bit in a listing made a sound namespace answer 500 for good |
| [misread_seal](misread_seal.md) | fixed | lost service | One bad read of a seal made a sound namespace answer 500 for ever |
| [model_outage_blocks_other_writes](model_outage_blocks_other_writes.md) | fixed | lost service | A model's outage refused writes that needed no model |
| [modest_keys_fill_the_node](modest_keys_fill_the_node.md) | fixed | lost service | Many keys with small backlogs made a node short of memory |
| [move_ends_in_an_outage](move_ends_in_an_outage.md) | fixed | lost service | In an outage, a spread namespace's segment was handed to a node that could not download it |
| [narrow_link_backs_up_nothing](narrow_link_backs_up_nothing.md) | fixed | lost service | Over a narrow link a backup stored nothing, or lost its lock |
| [new_folder_is_taken_for_a_copy](new_folder_is_taken_for_a_copy.md) | fixed | lost service | A new folder behind a link was taken for a copy of itself |
| [new_keys_refused_after_revoked_deletion](new_keys_refused_after_revoked_deletion.md) | fixed | lost service | For a day after a deletion under a revoked key, the name refuses new keys that have no count |
| [newer_backup_derails_resumed_restore](newer_backup_derails_resumed_restore.md) | fixed | lost service | A killed restore could not be finished once another backup had run |
| [no_node_ready](no_node_ready.md) | fixed | lost service | Withdrawal left a cluster with no ready node, for up to 30 minutes |
| [old_canary_shuts_sound_namespace](old_canary_shuts_sound_namespace.md) | fixed | lost service | A canary under a disabled version of a key shuts the key's newer namespaces |
| [old_freeze_shows_in_an_outage](old_freeze_shows_in_an_outage.md) | fixed | lost service | A freeze that was long over stopped a node's queries in the next outage |
| [one_key_takes_every_connection](one_key_takes_every_connection.md) | fixed | lost service | One key's uploads stalled another's new connections |
| [openings_stop_other_tenants](openings_stop_other_tenants.md) | fixed | lost service | One tenant's queries of missing names held up another's writes |
| [orderly_stop_drops_embedding_write](orderly_stop_drops_embedding_write.md) | fixed | lost service | An orderly stop of a lone node failed the writes that were at their model |
| [outage_fails_first_write](outage_fails_first_write.md) | fixed | lost service | A first write got a 503 in a short outage |
| [outage_outlasts_a_change_note](outage_outlasts_a_change_note.md) | fixed | lost service | An outage of over two minutes stopped a cached namespace whose write was waiting for its change note |
| [outage_uses_up_a_loads_attempts](outage_uses_up_a_loads_attempts.md) | fixed | lost service | An outage of the bucket used up a load's attempts |
| [overloaded_fanouts_all_fail](overloaded_fanouts_all_fail.md) | fixed | lost service | Queries across namespaces all failed in an overload, and some on an idle node |
| [overtime_misjudged](overtime_misjudged.md) | fixed | lost service | A long query was cut off if it went through a third node, and one that stood still got its 503 late |
| [padded_requests_uncharged](padded_requests_uncharged.md) | fixed | lost service | A long request other than a query or a write was charged for its length alone |
| [page_with_a_body_is_damage](page_with_a_body_is_damage.md) | fixed | lost service | A proxy's page that has the form of an object made a sound namespace answer 500 for a while |
| [parquet_decimal_ids_are_refused](parquet_decimal_ids_are_refused.md) | fixed | lost service | Ordinary Parquet files were refused |
| [partial_replacement_trips_on_own_upserts](partial_replacement_trips_on_own_upserts.md) | fixed | lost service | The repeat of a replacement was refused by its own rows |
| [partial_write_too_large](partial_write_too_large.md) | fixed | lost service | A partial delete by filter got a 413 however often it was sent |
| [paused_process_keeps_folder_locked](paused_process_keeps_folder_locked.md) | fixed | lost service | A paused process stopped all writes to a shared folder |
| [phrase_of_stop_words](phrase_of_stop_words.md) | fixed | lost service | A legal phrase of stop words whose letters could be one name made the query panic |
| [pings_hide_black_hole](pings_hide_black_hole.md) | fixed | lost service | A node that can exchange only small packets with its peers keeps its namespaces |
| [pins_fill_memory](pins_fill_memory.md) | fixed | lost service | Pinned namespaces kept a node short of memory for good |
| [plain_no_op_is_held_in_an_outage](plain_no_op_is_held_in_an_outage.md) | fixed | lost service | In an outage, a write with neither header that changed nothing was held until its deadline |
| [prefix_queries_refuse_writes](prefix_queries_refuse_writes.md) | fixed | lost service | Searches by prefix got their key's writes refused |
| [probe_counts_patterns_twice](probe_counts_patterns_twice.md) | fixed | lost service | A later page was refused for patterns that the first page could have |
| [probe_ignores_memory](probe_ignores_memory.md) | fixed | lost service | A follower's probe downloaded large entries without asking for memory |
| [probe_loses_its_turn](probe_loses_its_turn.md) | fixed | lost service | A follower lost its place in the queue for probes |
| [pulse_hides_failing_log](pulse_hides_failing_log.md) | fixed | lost service | A node whose small requests to the bucket succeeded never gave way, though its log could not be written |
| [purge_waits_for_receipts](purge_waits_for_receipts.md) | fixed | lost service | A purge on request took over five minutes whenever a keyed write had returned ids |
| [r2_purge_never_ends](r2_purge_never_ends.md) | fixed | lost service | On R2, every purge would end in a 400 |
| [readings_uncharged](readings_uncharged.md) | fixed | lost service | The other readings of a legal query took memory that nothing counted |
| [receipts_fill_memory](receipts_fill_memory.md) | fixed | lost service | One key's receipts filled a node's memory for five minutes |
| [redirected_in_a_circle](redirected_in_a_circle.md) | fixed | lost service | Two nodes redirected a request to each other for up to 10 s after a handover |
| [refusal_closes_connection](refusal_closes_connection.md) | fixed | lost service | A large conditional PUT was never settled if the store refused it by closing the connection |
| [refusals_stop_writes](refusals_stop_writes.md) | fixed | lost service | Without a lease, fifteen refused requests a second stalled a namespace's writes |
| [refused_node_keeps_its_namespaces](refused_node_keeps_its_namespaces.md) | fixed | lost service | A node that alone was refused by the bucket kept its namespaces for a minute |
| [refused_witness_evicts_node](refused_witness_evicts_node.md) | fixed | lost service | A node that refused two peers was evicted again and again, though another reached it |
| [refused_write_fails_repeated_restore](refused_write_fails_repeated_restore.md) | fixed | lost service | A refused write made a repeated restore say that its namespace had changed |
| [rejoins_without_its_pulse](rejoins_without_its_pulse.md) | fixed | lost service | After every pulse was lost, nodes rejoined too soon and were evicted again |
| [released_before_its_fold](released_before_its_fold.md) | fixed | lost service | Beyond `--max-open-namespaces`, some namespaces were never indexed |
| [reload_fails_for_a_day](reload_fails_for_a_day.md) | fixed | lost service | An SDK that loaded the same rows again within a day got a final error after each 429 |
| [renamed_desk_shuts_out_new_tenants](renamed_desk_shuts_out_new_tenants.md) | fixed | lost service | After a key that only reads is renamed, new tenants within its prefix get a 403 |
| [reopened_spread_becomes_one_segment](reopened_spread_becomes_one_segment.md) | fixed | lost service | An idle spread namespace was merged into one segment |
| [repeated_pauses_starve_queries](repeated_pauses_starve_queries.md) | fixed | lost service | A node that was paused again and again answered no query |
| [requests_set_a_backlog_aside](requests_set_a_backlog_aside.md) | fixed | lost service | A sound namespace was set aside because requests held its new owner's memory |
| [resent_deletion_ends_load](resent_deletion_ends_load.md) | fixed | lost service | The resend of an answered deletion or purge destroyed a later load |
| [restarts_starve_purge](restarts_starve_purge.md) | fixed | lost service | A purge never ended while its namespace changed owner more often than every 40 s |
| [restored_types](restored_types.md) | fixed | lost service | A restored backup did not serve namespaces with names such as `cases.json` |
| [reused_name_starves_purge](reused_name_starves_purge.md) | fixed | lost service | Restarts kept a purge from ending if its namespace was deleted or filled meanwhile |
| [revoked_hold_fails_prefix_search](revoked_hold_fails_prefix_search.md) | fixed | lost service | A hold that could not be read failed every query by its prefix |
| [revoked_key_keeps_connections](revoked_key_keeps_connections.md) | fixed | lost service | A revoked key's clients kept its tenant's connections |
| [rolling_restart_fails_resent_deletion](rolling_restart_fails_resent_deletion.md) | fixed | lost service | A rolling restart gave resent deletions a 503 through a node that stayed up |
| [roster_reads_keep_store_saturated](roster_reads_keep_store_saturated.md) | fixed | lost service | Reads of the roster kept a slow store saturated |
| [rotation_closes_shared_prefix](rotation_closes_shared_prefix.md) | fixed | lost service | Rotating a key that allowed overlaps closed its prefix to the others who shared it |
| [router_zone_is_no_sponsor](router_zone_is_no_sponsor.md) | fixed | lost service | A zone of routers gave no sponsor |
| [seal_before_repair](seal_before_repair.md) | fixed | lost service | The loss of an unacknowledged entry's only key, amid a takeover, made its namespace answer 500 |
| [second_bucket_failure](second_bucket_failure.md) | fixed | lost service | A node that lost the bucket a second time kept its namespaces, and nobody served them |
| [second_revocation_stops_every_key](second_revocation_stops_every_key.md) | fixed | lost service | Revoking a key twice stopped every key of a node that had mounted the file |
| [serve_counts_as_two_sponsors](serve_counts_as_two_sponsors.md) | fixed | lost service | The node and the indexer of `freshet serve` counted as two sponsors |
| [set_aside_outlasts_fault](set_aside_outlasts_fault.md) | fixed | lost service | Writes were refused for up to an hour after the indexers had recovered |
| [shared_slowness](shared_slowness.md) | fixed | lost service | When the bucket turns slow for every process, healthy ones are evicted or withdraw |
| [shares_for_every_row](shares_for_every_row.md) | fixed | lost service | One huge row split the merge for a first text index into a job for each of its neighbours |
| [short_of_memory_sticks](short_of_memory_sticks.md) | fixed | lost service | A node stayed short of memory for minutes after the memory had been freed |
| [short_segment](short_segment.md) | fixed | lost service | A segment that was cut short passed for an outage, and its namespace could not be deleted |
| [silence_at_commit_destroys_load](silence_at_commit_destroys_load.md) | fixed | lost service | A short silence of the bucket during a commit destroyed a finished load |
| [sleeper_loses_its_pulse](sleeper_loses_its_pulse.md) | fixed | lost service | A node that was away for hours never served again if no peer was left |
| [slow_clock_refuses_past_as_of](slow_clock_refuses_past_as_of.md) | fixed | lost service | An owner whose clock was over 5 s slow refused a recent `as_of` as being in the future |
| [slow_key_starves_its_tenant](slow_key_starves_its_tenant.md) | fixed | lost service | A key with a low rate stopped its tenant's other keys |
| [slow_link_restarts_upload](slow_link_restarts_upload.md) | fixed | lost service | Over a very slow link, a restore sent each part three times, and did not end |
| [slow_link_stops_restore](slow_link_stops_restore.md) | fixed | lost service | A restore never stored a large segment over a slow link |
| [slow_namespace_refuses_other_searches](slow_namespace_refuses_other_searches.md) | fixed | lost service | Stuck namespaces got their key's other queries across namespaces refused |
| [slow_reader](slow_reader.md) | fixed | lost service | A reply that took over two minutes to download was cut off |
| [slow_store_fails_large_deletion](slow_store_fails_large_deletion.md) | fixed | lost service | A store that was slow to delete failed every large deletion |
| [small_node_keeps_backlog](small_node_keeps_backlog.md) | fixed | lost service | A node that was too small for a backlog kept its namespace from a larger node |
| [small_node_opens_slowly](small_node_opens_slowly.md) | fixed | lost service | A small node took up to 50 s to take a namespace over |
| [small_port_fails_handover](small_port_fails_handover.md) | fixed | lost service | A small node closes connections while a handover holds writes at the reference rate |
| [sponsors_across_a_split](sponsors_across_a_split.md) | fixed | lost service | The two nodes that won a split kept taking sponsors that they could not reach |
| [stand_in_gives_up_on_long_log](stand_in_gives_up_on_long_log.md) | fixed | lost service | While an owner was unfenced, even queries of old rows were refused |
| [store_error_not_logged](store_error_not_logged.md) | fixed | lost service | A job that the store made fail logged nothing of the store's error |
| [stray_head](stray_head.md) | fixed | lost service | A stranger's object among the heads was listed as a damaged namespace |
| [survivor_waits_out_back_off](survivor_waits_out_back_off.md) | fixed | lost service | When the winner of a split died, the loser waited out its longest back-off |
| [sweeps_fill_memory](sweeps_fill_memory.md) | fixed | lost service | Sweeps held every key of a folder in memory |
| [tenant_header_fails_every_change](tenant_header_fails_every_change.md) | fixed | lost service | `Freshet-Tenant`, given with a call, failed every change of a current SDK |
| [throttled_bucket](throttled_bucket.md) | fixed | lost service | A throttled bucket set sound namespaces aside, for minutes after it had recovered |
| [throttled_tenant_stalls_others](throttled_tenant_stalls_others.md) | fixed | lost service | One tenant's throttled objects stalled every other tenant's writes |
| [token_expires_by_time_of_day](token_expires_by_time_of_day.md) | fixed | lost service | A deferred change was refused after four minutes, or if clocks differed |
| [token_refuses_subquery_of_visible_rows](token_refuses_subquery_of_visible_rows.md) | fixed | lost service | A token's query was refused a subquery of rows that it could see |
| [too_large_gets_429](too_large_gets_429.md) | fixed | lost service | A write that could never fit in memory got a 429 for ever |
| [tool_as_root_breaks_serve](tool_as_root_breaks_serve.md) | fixed | lost service | A tool that root ran left files that `freshet serve` could not read |
| [trial_dropped_while_failing](trial_dropped_while_failing.md) | fixed | lost service | A node that could not read segments went back to work after 30 s |
| [typed_damage_is_an_outage](typed_damage_is_an_outage.md) | fixed | lost service | After a restore had guessed its type, a head or a floor that was cut to nothing passed for an outage |
| [uneven_bucket_withdraws_nodes](uneven_bucket_withdraws_nodes.md) | fixed | lost service | Sound nodes withdrew while half of the replies of the bucket were slow |
| [unrecorded_opening_sets_aside](unrecorded_opening_sets_aside.md) | fixed | lost service | A sound namespace was set aside, though each of its owners had loaded it |
| [upgrade_refuses_keywords](upgrade_refuses_keywords.md) | fixed | lost service | After an upgrade, a large idle namespace refused keyword queries |
| [upload_note_too_long](upload_note_too_long.md) | fixed | lost service | On MinIO, no segment of 32 MiB or more could be saved |
| [uploads_void_every_key](uploads_void_every_key.md) | fixed | lost service | A node that was out of file descriptors refused every key |
| [verify_excuses_old_head](verify_excuses_old_head.md) | fixed | lost service | `verify` found no damage in a head that had gone back |
| [wide_rows_outgrow_their_charge](wide_rows_outgrow_their_charge.md) | fixed | lost service | A backlog of single wide rows took three times its charge |
| [wide_rows_outlast_their_job](wide_rows_outlast_their_job.md) | fixed | lost service | Indexing wide rows took the square of their width, so that a fold could run out of time |
| [widened_int_clashes](widened_int_clashes.md) | fixed | lost service | Once one namespace's `int` had widened, queries across the others got a 400 |
| [witness_misses_acquittal](witness_misses_acquittal.md) | fixed | lost service | A witness that was away holds a request's old note against it |
| [write_outage_stops_warm_queries](write_outage_stops_warm_queries.md) | fixed | lost service | Warm queries stopped after two minutes in which the bucket refused only writes |
| [write_remakes_moved_folder](write_remakes_moved_folder.md) | fixed | lost service | A write that was under way as the store's folder was moved made that folder again |
| [abandoned_copies_keep_a_spare](abandoned_copies_keep_a_spare.md) | fixed | broken promise | A client that keeps beginning a copy and hanging up keeps its deleted source in the bucket |
| [abandoned_fanout_names_nothing](abandoned_fanout_names_nothing.md) | fixed | broken promise | An abandoned query across namespaces was logged without their names |
| [abandoned_snapshot_delays_purge](abandoned_snapshot_delays_purge.md) | fixed | broken promise | An abandoned query across namespaces kept deleted rows on a cache disk past their deadline |
| [across_refuses_both_metrics](across_refuses_both_metrics.md) | fixed | broken promise | Across namespaces, an unrelated vector made either `distance_metric` a 400 |
| [azure_parts_stay](azure_parts_stay.md) | fixed | broken promise | On Azure, the parts of an unfinished upload held deleted rows for a week |
| [backlogs_shut_other_keys_out](backlogs_shut_other_keys_out.md) | fixed | broken promise | One key's overfull backlogs shut every other key out of writing |
| [backup_misses_spare](backup_misses_spare.md) | fixed | broken promise | A backup called a namespace damaged, though a spare key still held its entry |
| [blocks_and_rows_never_fit](blocks_and_rows_never_fit.md) | fixed | broken promise | A query whose blocks and rows could never fit together got a 429 |
| [cache_folder_has_other_files](cache_folder_has_other_files.md) | fixed | broken promise | A node wrote two files that the manual did not name |
| [change_of_model_uses_up_schema](change_of_model_uses_up_schema.md) | fixed | broken promise | The recipe for a change of model could use up all 4,096 attributes |
| [copy_keeps_deleted_id](copy_keeps_deleted_id.md) | fixed | broken promise | A copy kept a deleted id for 3.5 hours where its source had an hour |
| [copy_resets_settings](copy_resets_settings.md) | fixed | broken promise | A copy ended its destination's pinning and its own time to purge |
| [copy_waits_through_outage](copy_waits_through_outage.md) | fixed | broken promise | With no sponsors, a copy that is under way waits through an outage |
| [crop_counts_spellings](crop_counts_spellings.md) | fixed | broken promise | `max_chars` takes the spellings of one word for different matches |
| [daily_visit_counts_only_live_names](daily_visit_counts_only_live_names.md) | fixed | broken promise | A following backup's daily visit took days where most names were deleted |
| [daily_visit_hides_a_lost_object](daily_visit_hides_a_lost_object.md) | fixed | broken promise | A following backup mended its archive with no warning |
| [damaged_image_stops_erasure](damaged_image_stops_erasure.md) | fixed | broken promise | A damaged image of `docs.versions` stopped an erasure |
| [dead_pulses_stay](dead_pulses_stay.md) | fixed | broken promise | Each process that crashed left its pulse in the bucket for ever |
| [deleted_id_stays](deleted_id_stays.md) | fixed | broken promise | A deleted row's id outlasted the deadline, and a purge that said it was done |
| [deleted_rows_still_fill_quota](deleted_rows_still_fill_quota.md) | fixed | broken promise | Deleted rows filled a quota, and can still be billed |
| [deletion_meets_revocation_first](deletion_meets_revocation_first.md) | fixed | broken promise | A deletion that was the first to meet a revocation got a 424 |
| [deposed_claimant_raises_alert](deposed_claimant_raises_alert.md) | fixed | broken promise | A node that is deposed while it opens a namespace can report it as damaged |
| [digests_pile_up](digests_pile_up.md) | fixed | broken promise | Every brief namespace left an object under `digests/` for a day |
| [doctor_leaves_files](doctor_leaves_files.md) | fixed | broken promise | `freshet doctor` left 8 MiB in a folder |
| [dropped_partition_column_stays_in_schema](dropped_partition_column_stays_in_schema.md) | fixed | broken promise | A dropped column stayed in the schema if both a folder and a file had it |
| [empty_array_stops_import_widening](empty_array_stops_import_widening.md) | fixed | broken promise | An import refused valid lists |
| [erase_again_forgets_killed_restore](erase_again_forgets_killed_restore.md) | fixed | broken promise | A second `erase` passed over a killed restore whose purge was running |
| [erase_misses_abandoned_copy](erase_misses_abandoned_copy.md) | fixed | broken promise | `freshet erase` missed the destination of an abandoned copy |
| [erase_misses_deleted_branch](erase_misses_deleted_branch.md) | fixed | broken promise | `freshet erase` did not name a deleted branch that still had the rows |
| [erase_misses_half_restore](erase_misses_half_restore.md) | fixed | broken promise | `freshet erase` missed what a killed restore had uploaded under a new name |
| [erase_misses_unfinished_creation](erase_misses_unfinished_creation.md) | fixed | broken promise | `freshet erase` believed an earlier purge of a name that held rows again |
| [evicted_owner_keeps_a_copy_cached](evicted_owner_keeps_a_copy_cached.md) | fixed | broken promise | An evicted owner kept a copy's rows on its disk past their deadline |
| [expired_layout_on_follower](expired_layout_on_follower.md) | fixed | broken promise | A node that both held a segment and followed its namespace kept purged rows on its cache disk |
| [export_beside_a_dropped_vector](export_beside_a_dropped_vector.md) | fixed | broken promise | An export succeeded across the drop of a vector, and could not be imported |
| [export_beside_a_new_type](export_beside_a_new_type.md) | fixed | broken promise | An export succeeded, and could not be imported, if an attribute got a new type meanwhile |
| [export_forgets_the_metric](export_forgets_the_metric.md) | fixed | broken promise | A namespace with no vector left lost its metric in a move |
| [export_gives_up](export_gives_up.md) | fixed | broken promise | Some namespaces could not be exported, and some exports could not be imported |
| [export_misses_a_change](export_misses_a_change.md) | fixed | broken promise | An export that succeeded had rows that no schema line described, if an attribute came and went during one page |
| [export_outgrows_a_multi_vectors_limit](export_outgrows_a_multi_vectors_limit.md) | fixed | broken promise | An export outgrew a multi-vector's limit |
| [exports_do_not_cross_builds](exports_do_not_cross_builds.md) | fixed | broken promise | An older export of an empty namespace was refused |
| [failed_call_loses_body](failed_call_loses_body.md) | fixed | broken promise | A failed call to a paused holder was taken for the loss of its body |
| [failed_export_is_unmarked](failed_export_is_unmarked.md) | fixed | broken promise | An export that never reached a node left a file that an import accepted |
| [failed_import_wipes_purged_at](failed_import_wipes_purged_at.md) | fixed | broken promise | A replacement from a missing file took an erased name's `purged_at` |
| [fetch_gets_second_token](fetch_gets_second_token.md) | fixed | broken promise | A fetch that was turned away could be deferred again, under a new key |
| [fetch_hammers_limited_model](fetch_hammers_limited_model.md) | fixed | broken promise | A model's 429 was answered with ten more calls |
| [fetch_returns_another_request_id](fetch_returns_another_request_id.md) | fixed | broken promise | The fetch of a deferred change was answered with the first request's id |
| [first_write_under_failing_key](first_write_under_failing_key.md) | fixed | broken promise | A first write under a key that the store refused with a 503 never got a 424 |
| [follower_unaware_of_itself](follower_unaware_of_itself.md) | fixed | broken promise | A ready follower does not answer for an absent owner until a query has gone through its node |
| [following_keeps_purged_rows](following_keeps_purged_rows.md) | fixed | broken promise | A following backup kept purged rows for up to a day beyond `--keep` |
| [following_reports_a_race](following_reports_a_race.md) | fixed | broken promise | A following backup said `NOT BACKED UP` of a sound, busy namespace |
| [frequent_replacements_end_undo](frequent_replacements_end_undo.md) | fixed | broken promise | The 65th replacement ended the undoing of the first, and `as_of` refused a `since` |
| [frozen_put_stays](frozen_put_stays.md) | fixed | broken promise | Rows that a frozen owner uploaded on waking were never purged |
| [full_folder_stops_keep](full_folder_stops_keep.md) | fixed | broken promise | One refused file stopped `--keep` |
| [fuzz_evidence](fuzz_evidence.md) | fixed | broken promise | A failure of the fuzz tests left neither its seed nor its output behind |
| [guide_loses_its_indexer](guide_loses_its_indexer.md) | fixed | broken promise | The operations guide's first commands could start a cluster with no indexer |
| [import_embeds_null_vector](import_embeds_null_vector.md) | fixed | broken promise | An import embeds a row whose vector was null |
| [import_keeps_dropped_column](import_keeps_dropped_column.md) | fixed | broken promise | A misspelt `--drop-column` failed an import of NDJSON only after the column was in |
| [import_metric_drops_recall_target](import_metric_drops_recall_target.md) | fixed | broken promise | `--metric` made an import discard a recall target |
| [json_is_inferred_by_row_order](json_is_inferred_by_row_order.md) | fixed | broken promise | `json` was inferred by the order of rows |
| [large_catalog_is_not_fenced](large_catalog_is_not_fenced.md) | fixed | broken promise | In a folder, a command that had lost its lock still rewrote a large catalog |
| [large_deletions_time_out](large_deletions_time_out.md) | fixed | broken promise | On Azure and Google, a deletion of many objects could time out every time |
| [late_embedding_becomes_a_list](late_embedding_becomes_a_list.md) | fixed | broken promise | An embedding that the first row lacked became a plain list |
| [late_loan_outlives_purge](late_loan_outlives_purge.md) | fixed | broken promise | A purge was done while a new hold read the purged segment |
| [late_purge_after_a_storm](late_purge_after_a_storm.md) | fixed | broken promise | On crowded nodes, a purge waited for visits to namespaces that had nothing to purge |
| [late_put_stays](late_put_stays.md) | fixed | broken promise | A PUT that landed very late left a deleted row in the bucket for ever |
| [lease_cannot_be_turned_on](lease_cannot_be_turned_on.md) | fixed | broken promise | A cluster that was created with `--lease 0` ignored `--lease 1s`, silently and for ever |
| [leaver_reports_a_copy](leaver_reports_a_copy.md) | fixed | broken promise | A process that was stopping logged that its bucket was a copy |
| [loans_in_a_circle](loans_in_a_circle.md) | fixed | broken promise | Legal holds that were made of each other kept their rows for ever |
| [long_past_cannot_be_copied](long_past_cannot_be_copied.md) | fixed | broken promise | A past of many small writes could not be copied |
| [lost_image_hides_files_from_keep](lost_image_hides_files_from_keep.md) | fixed | broken promise | A deleted image hid its files from `--keep` |
| [lost_image_stops_backups_after_upgrade](lost_image_stops_backups_after_upgrade.md) | fixed | broken promise | A lost image stopped a namespace's backups after an upgrade or a restore |
| [model_outage_hides_first_refusal](model_outage_hides_first_refusal.md) | fixed | broken promise | While a model was down, a key's first refusal was not repeated |
| [newcomer_waits_for_its_sweep](newcomer_waits_for_its_sweep.md) | fixed | broken promise | A query through a node that had just joined waited for that node's own sweep |
| [null_vector_across](null_vector_across.md) | fixed | broken promise | Across namespaces, a filter for rows that lack a vector got a 400 |
| [old_owner_collects_a_restore_point](old_owner_collects_a_restore_point.md) | fixed | broken promise | During an upgrade, `verify` called a sound namespace damaged |
| [old_restore_is_called_changed](old_restore_is_called_changed.md) | fixed | broken promise | A namespace that an earlier release restored was called changed |
| [one_copy_of_a_body](one_copy_of_a_body.md) | fixed | broken promise | A node that reached no peer gave a 202 with one copy of the body |
| [one_key_holds_up_collection](one_key_holds_up_collection.md) | fixed | broken promise | One object that could not be deleted kept other deleted rows in the bucket for good |
| [one_write_a_second_slows_floors](one_write_a_second_slows_floors.md) | fixed | broken promise | Under R2's limit of one write a second to a key, writes stalled for five seconds |
| [options_parsed_inexactly](options_parsed_inexactly.md) | fixed | broken promise | Options and constants with many digits are read slightly wrong |
| [outage_noticed_late](outage_noticed_late.md) | fixed | broken promise | After reads had been cut off, an outage was noticed up to 8 s late |
| [outage_waits](outage_waits.md) | fixed | broken promise | In an outage of the bucket, queries were held for 5 to 10 s and not refused at once |
| [outage_waits_for_a_change](outage_waits_for_a_change.md) | fixed | broken promise | In an outage of the bucket, reads waited 10 s for a change that was under way when it began |
| [outage_waits_for_a_peer](outage_waits_for_a_peer.md) | fixed | broken promise | In an outage of the bucket, requests waited for seconds if their owner was silent too |
| [pins_pass_their_limit](pins_pass_their_limit.md) | fixed | broken promise | Pins that came together all passed a key's limit |
| [probe_slowed_by_a_gap](probe_slowed_by_a_gap.md) | fixed | broken promise | A follower's probe took four or more round trips beside a gap between entries in flight |
| [probes_stay](probes_stay.md) | fixed | broken promise | A killed process left an object under `probes/` for good |
| [profile_lacks_a_fusions_collapse](profile_lacks_a_fusions_collapse.md) | fixed | broken promise | A profile had no `collapse` beside a fusion |
| [purge_behind_merges](purge_behind_merges.md) | fixed | broken promise | Purges missed their deadline behind merges that could wait, and on small nodes |
| [purge_leaves_ids](purge_leaves_ids.md) | fixed | broken promise | A purge said that it was done while receipts still held deleted ids |
| [purge_misses_open_outputs](purge_misses_open_outputs.md) | fixed | broken promise | A purge was done while segments were still being copied into the namespace |
| [purge_misses_restores_late_put](purge_misses_restores_late_put.md) | fixed | broken promise | A purge gave a killed restore's PUT no time to land |
| [purge_of_nothing_kept](purge_of_nothing_kept.md) | fixed | broken promise | A deleted namespace that kept no past seemed purged while its rows were in the bucket |
| [purge_on_versioned_bucket](purge_on_versioned_bucket.md) | fixed | broken promise | A purge said that it was done on a bucket that keeps old versions |
| [purge_resend_told_unknown](purge_resend_told_unknown.md) | fixed | broken promise | A purge's second resend is told that its outcome is unknown, though nothing has changed |
| [purge_status_ends_in_404](purge_status_ends_in_404.md) | fixed | broken promise | The status of a killed restore's purge ended in a 404 |
| [reads_wait_into_an_outage](reads_wait_into_an_outage.md) | fixed | broken promise | A read that was under way as an outage began waited up to 20 s for its 503 |
| [refetched_deletion_has_no_record](refetched_deletion_has_no_record.md) | fixed | broken promise | An acknowledged deletion of rows had no audit record |
| [refusal_has_no_request_id](refusal_has_no_request_id.md) | fixed | broken promise | Early refusals had no request id |
| [refused_body_told_unknown](refused_body_told_unknown.md) | fixed | broken promise | The second fetch of a refused body of over 1 KiB was told that its outcome was unknown |
| [refused_copy_logged_as_done](refused_copy_logged_as_done.md) | fixed | broken promise | The audit log showed a refused copy in the background as done |
| [refused_fetch_names_nothing](refused_fetch_names_nothing.md) | fixed | broken promise | The denial of an SDK's deletion was logged with no operation, namespace or actor |
| [refused_write_makes_typo_match](refused_write_makes_typo_match.md) | fixed | broken promise | A refused request made a mistyped name match |
| [rekey_matches_nothing](rekey_matches_nothing.md) | fixed | broken promise | A mistyped `--rekey` was ignored |
| [reminders_delay_purge](reminders_delay_purge.md) | fixed | broken promise | Reminders that a wrong clock had dated held up a purge |
| [removed_hold_blocks_erasure](removed_hold_blocks_erasure.md) | fixed | broken promise | After a hold was removed by hand, its source's purge never ended |
| [replacements_keep_purge_running](replacements_keep_purge_running.md) | fixed | broken promise | A purge never ended while its name kept being replaced or deleted |
| [resent_update_describes_the_present](resent_update_describes_the_present.md) | fixed | broken promise | The resend of a keyed update of a schema or of settings did not get its first answer |
| [restart_ends_wait_for_restores_put](restart_ends_wait_for_restores_put.md) | fixed | broken promise | A restart in good order ended a purge's wait for a killed restore's PUT |
| [restore_after_upgrade_stops_backups](restore_after_upgrade_stops_backups.md) | fixed | broken promise | A restore between an upgrade and the first backup can stop that name's backups |
| [restores_late_put_outlives_purge](restores_late_put_outlives_purge.md) | fixed | broken promise | A purge gave a restore's late PUT no time to land, if that restore had been finished |
| [restores_resent_put_outlives_purge](restores_resent_put_outlives_purge.md) | fixed | broken promise | A purge gave no time to a PUT that a restore had sent again |
| [revoked_hold_cannot_be_lifted](revoked_hold_cannot_be_lifted.md) | fixed | broken promise | A legal hold could not be lifted once its key was revoked |
| [revoked_token_is_logged_as_stranger](revoked_token_is_logged_as_stranger.md) | fixed | broken promise | The token of a revoked key was logged as a stranger's |
| [rewind_ends_purge_early](rewind_ends_purge_early.md) | fixed | broken promise | A purge ended though a copy had brought its deleted row back |
| [rival_restores_put_outlives_purge](rival_restores_put_outlives_purge.md) | fixed | broken promise | A purge gave no time to the PUT of a restore that had joined another |
| [rollback_refuses_patch_of_reused_name](rollback_refuses_patch_of_reused_name.md) | fixed | broken promise | After a rollback, an attribute with a dropped vector's name could not be patched |
| [salvage_stops_at_a_seal](salvage_stops_at_a_seal.md) | fixed | broken promise | The guide's steps did not get back writes from an epoch that the true history had sealed |
| [scorecard_not_sent](scorecard_not_sent.md) | fixed | broken promise | The scorecard counted requests that it never sent as queries that had failed |
| [second_proof](second_proof.md) | fixed | broken promise | A query that was restarted waited for a second proof, and most queries with highlights were restarted |
| [short_word_delete_never_ends](short_word_delete_never_ends.md) | fixed | broken promise | Under `legal`, a delete by a short word never finished |
| [slow_restore_is_purged_late](slow_restore_is_purged_late.md) | fixed | broken promise | Deleted rows that a slow restore brought back missed their deadline |
| [small_errors](small_errors.md) | fixed | broken promise | Thirteen small errors in the tools, the settings and their documents |
| [small_owner_collects_nothing](small_owner_collects_nothing.md) | fixed | broken promise | Deleted rows stayed in the bucket if their owner could not hold an earlier owner's last entry |
| [small_slips_at_the_edges](small_slips_at_the_edges.md) | fixed | broken promise | Headers could pass their limit, a star allowed no gzip, and `freshet key` could panic |
| [sound_hold_is_called_damaged](sound_hold_is_called_damaged.md) | fixed | broken promise | A sound hold was reported as damaged |
| [split_gives_ids_two_types](split_gives_ids_two_types.md) | fixed | broken promise | `--namespace-column` gave new namespaces another type of id or vector |
| [split_import_gives_clashing_types](split_import_gives_clashing_types.md) | fixed | broken promise | One column got different types in the namespaces of one import |
| [split_import_shares_only_floats](split_import_shares_only_floats.md) | fixed | broken promise | `--namespace-column` gave one column different types |
| [stop_cuts_uploads](stop_cuts_uploads.md) | fixed | broken promise | An orderly stop cut off a write that was still arriving |
| [stray_object](stray_object.md) | fixed | broken promise | A stray object stopped a namespace's purging |
| [sweeps_miss_unlisted_name](sweeps_miss_unlisted_name.md) | fixed | broken promise | On SeaweedFS, no sweep visited `docs.versions` |
| [undelete_doubles_purge_deadline](undelete_doubles_purge_deadline.md) | fixed | broken promise | After an undeletion, a deleted row stayed for a second retention |
| [undo_misses_spare](undo_misses_spare.md) | fixed | broken promise | `as_of` and `undelete` gave a 500, though a spare key still held the entry |
| [upgrade_replaces_namespace_for_tools](upgrade_replaces_namespace_for_tools.md) | fixed | broken promise | In a rolling upgrade, the tools said that a namespace had been replaced |
| [uuid_key_forgets_plain_refusal](uuid_key_forgets_plain_refusal.md) | fixed | broken promise | After five minutes, a random key's 400 became an unknown outcome |
| [verify_fails_on_empty_backup](verify_fails_on_empty_backup.md) | fixed | broken promise | `verify` failed on a backup of no namespaces |
| [verify_names_a_sound_piece](verify_names_a_sound_piece.md) | fixed | broken promise | `verify --backup` named a sound object in place of the damaged one |
| [verify_passes_a_lost_past](verify_passes_a_lost_past.md) | fixed | broken promise | `verify` passed a namespace whose kept past was lost |
| [verify_passes_lost_floor](verify_passes_lost_floor.md) | fixed | broken promise | `freshet verify` said nothing of a lost floor, or of a lost or corrupt object under `names/` |
| [verify_skips_spares](verify_skips_spares.md) | fixed | broken promise | `freshet verify` does not read what a deleted source keeps for an unfinished copy |
| [verify_times_out_in_a_gap](verify_times_out_in_a_gap.md) | fixed | broken promise | `verify` took a long run of lost entries for an outage of the bucket |
| [warm_owner_leaves_lost_key](warm_owner_leaves_lost_key.md) | fixed | broken promise | A follower that became the owner did not put a log entry's lost key back |
| [whole_time_is_refused_beside_fine_one](whole_time_is_refused_beside_fine_one.md) | fixed | broken promise | A tie of whole milliseconds was refused because another time was finer |
| [writes_use_up_the_rosters_key](writes_use_up_the_rosters_key.md) | fixed | broken promise | A few writes on each of many nodes used up the reads that a store allows for the roster's key |
| [zero_vectors_lower_recall](zero_vectors_lower_recall.md) | fixed | broken promise | Recall fell below 0.9 when most of a segment's vectors were zero |
<!-- end of bugs -->
