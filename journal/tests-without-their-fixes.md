# Tests without their fixes

Testers of `f7ab0146` found 45 bugs in backups, keys, tenants and the audit log. Many of their tests were written with the fix, and so had never been seen to fail.

A throwaway patch on `1bd9b7dc` put a switch at the heart of each fix, which an environment variable turned off. Each test then ran with its switch off, and with none off.
All passed with none off. A switch imitates the old code, and covers only the part of a fix that the table names. A semicolon separates switches that were tried one by one.

Four tests passed without a fix, or without half of one. Each of those bugs now has a further test, which fails.

| Bug | Test | What was switched off | Result |
|---|---|---|---|
| [keep_destroys_another_clusters_backup](bugs/keep_destroys_another_clusters_backup.md) | `the_schedule_of_a_lost_cluster_removes_nothing_until_the_new_one_is_restored` | The check that a head succeeds what the archive has | Fails |
| [damaged_catalog_drops_namespaces](bugs/damaged_catalog_drops_namespaces.md) | `a_damaged_catalog_is_named_and_costs_no_namespace_its_backups` | A damaged catalog counts as empty again | Fails |
| [paused_backup_reports_a_damaged_backup](bugs/paused_backup_reports_a_damaged_backup.md) | `a_backup_that_has_lost_its_lock_harms_no_later_backup` | Placeholders: a look at the lock, then a plain PUT | Fails |
| [paused_erase_destroys_next_backup](bugs/paused_backup_reports_a_damaged_backup.md) | `an_erasure_that_has_lost_its_lock_harms_no_later_backup` | The record of a removal; the random id in keys | Fails without either |
| [one_restore_undoes_a_deletion](bugs/one_restore_undoes_a_deletion.md) | `a_restore_that_fails_after_its_swap_does_not_undo_a_deletion` | The look at a head's restores | Fails |
| [paused_backup_undoes_erasure](bugs/paused_backup_reports_a_damaged_backup.md) | `a_backup_that_has_lost_its_lock_undoes_no_erasure_and_saves_no_damaged_backup` | Placeholders | Fails |
| [folder_is_not_synced](bugs/folder_is_not_synced.md) | `every_folder_in_which_a_name_is_made_or_removed_is_synced` | The syncs above the root; those of a deletion | Fails without either |
| [large_segment_never_reaches_folder](bugs/large_segment_never_reaches_folder.md) | `a_large_file_is_written_to_a_slow_disk_once_and_read_back_whole` | Pieces and pacing, with a fixed limit of 12 s | Fails |
| [narrow_link_backs_up_nothing](bugs/narrow_link_backs_up_nothing.md) | `a_backup_over_a_narrow_link_only_takes_longer` | The limit on bytes in flight | Fails |
| [erase_misses_folders](bugs/erase_misses_folders.md) | `an_erasure_leaves_nothing_on_a_store_that_lists_folder_by_folder` | The overlap of ranges | Fails |
| [unlisted_name_is_not_erased](bugs/unlisted_name_is_not_erased.md) | `seaweedfs_keeps_the_contract` | Starting a listing inside the folder | Fails, on SeaweedFS 4.18 |
| | `every_name_has_a_folder_that_every_store_takes_and_lists` | The escape of those names | Fails |
| [backup_mixes_two_instants](bugs/backup_mixes_two_instants.md) | `a_backup_that_has_a_write_has_the_settings_that_were_made_before_it` | The comparison of settings | **Passes**: its change comes before the head is read |
| | `a_backup_finds_one_instant_though_the_settings_never_stop_changing` | The same; the cut of the log | Fails without either |
| | `a_setting_that_is_made_after_a_backup_has_read_the_head_is_not_left_behind_by_a_write` | The comparison of settings | New. Fails |
| [backup_has_write_that_is_lost](bugs/backup_has_write_that_is_lost.md) | `a_backup_holds_no_write_that_the_cluster_never_shows_unless_it_says_so` | The wait and the mark | Fails |
| [backup_misses_spare_behind_seals](bugs/backup_misses_spare_behind_seals.md) | `a_backup_has_an_entry_whose_spare_key_is_behind_two_seals` | Counting a committed slot's spare key | Fails |
| | `the_receipts_of_an_unloaded_log_are_whole_though_an_entry_has_only_its_spare_key` | The same | Fails |
| [backup_tools_accept_a_mistyped_name](bugs/backup_tools_accept_a_mistyped_name.md) | `a_name_or_a_prefix_that_matches_nothing_fails_every_command` | `Selection::unmatched` | Fails |
| [newer_backup_derails_resumed_restore](bugs/newer_backup_derails_resumed_restore.md) | `a_killed_restore_is_finished_from_its_own_backup_though_the_schedule_has_run` | Reading a restore's record | Fails |
| [backup_hangs_on_folder](bugs/backup_hangs_on_folder.md) | `a_file_that_a_folder_can_never_take_is_a_lasting_error` | The further kinds of lasting error; ending a namespace on one | Fails without the first. **Passes** without the second |
| | `a_file_that_the_store_can_never_take_fails_its_namespace_at_once` | Ending a namespace on a lasting error | New. Fails |
| [backup_name_too_long](bugs/backup_name_too_long.md) | `a_name_of_128_capitals_is_backed_up_to_a_folder` | The one mark for all capitals | Fails |
| [backup_gets_clusters_token](bugs/backup_gets_clusters_token.md) | `a_store_with_credentials_of_its_own_gets_none_of_the_clusters` | The groups of credentials | Fails |
| [backup_rewrites_one_canary](bugs/backup_rewrites_one_canary.md) | `a_command_tries_each_key_once` | The memory of keys that were tried | Fails |
| [lost_log_line_keeps_revoked_key](bugs/failed_log_line_kills_its_task.md) | `logging_goes_on_while_the_reader_stalls_and_after_it_has_gone` | The logger's use of the queue | **Passes**: it tests only the queue |
| | `a_key_is_revoked_though_the_reader_of_the_log_has_gone` | The same | New. Fails |
| [gap_revives_revoked_key](bugs/gap_revives_revoked_key.md) | `no_gap_in_a_key_file_revives_a_revoked_key` | A revoked entry's checksum | Fails |
| [tools_key_becomes_admin_key](bugs/tools_key_becomes_admin_key.md) | `a_clients_key_in_the_environment_does_not_become_the_admins` | The refusal beside a key file | Fails |
| [prefix_search_reads_holds](bugs/prefix_search_reads_holds.md) | `a_prefix_leaves_out_legal_holds_but_not_what_is_merely_read_only` | Skipping a hold | Fails |
| [revocation_is_missed](bugs/revocation_is_missed.md) | `a_revocation_is_noticed_though_the_store_does_not_mention_a_key` | The comparison of reads, and the rule of 30 s | Fails |
| [prefix_opens_at_restart](bugs/prefix_opens_at_restart.md) | `a_deleted_entrys_prefix_passes_to_another_tenant_only_on_purpose_even_after_a_restart` | Learning the saved prefixes | Fails |
| [revoked_key_leaves_prefix_open](bugs/revoked_key_leaves_prefix_open.md) | `no_key_opens_another_tenants_prefix_to_the_other_keys_of_its_name` | Any entry of a tenant opens a prefix again | Fails |
| [revoked_prefix_is_given_away](bugs/revoked_prefix_is_given_away.md) | `a_revoked_tenants_prefix_is_refused_to_another_tenant` | `inherited_from` | Fails |
| [narrowed_key_still_deletes](bugs/narrowed_key_still_deletes.md) | `a_deletion_is_refused_if_its_key_loses_that_right_before_the_body_comes` | The check of `no_delete` after the body | Fails |
| [address_serves_another_key](bugs/address_serves_another_key.md) | `a_deferred_deletion_serves_only_its_own_key_and_is_logged_with_its_actor` | The check of the key's id | Fails |
| [copy_drops_attributes_without_right](bugs/copy_drops_attributes_without_right.md) | `a_key_that_may_not_delete_drops_no_attribute_by_a_copy` | `may_drop` | Fails |
| [resumed_restore_keeps_old_key](bugs/resumed_restore_keeps_old_key.md) | `a_restore_that_is_resumed_under_another_key_leaves_nothing_under_the_first` | The fingerprint in names; the deletion of leftovers | Fails without either |
| [refusal_is_stored_without_key](bugs/refusal_is_stored_without_key.md) | `no_value_of_a_refused_first_write_is_stored_without_its_key` | Dropping the refusal's text | Fails |
| [canary_has_another_key_version](bugs/canary_has_another_key_version.md) | `a_revocation_is_noticed_though_the_canary_is_under_another_version_of_the_key` | The reads of a namespace's own objects | Fails |
| [refused_key_gives_503](bugs/revocation_is_missed.md) | `a_revocation_is_noticed_though_the_store_does_not_mention_a_key` | The comparison of writes too | Fails |
| [revoked_past_is_called_damage](bugs/revoked_past_is_called_damage.md) | `a_deleted_log_under_a_revoked_key_is_not_called_damaged_and_is_purged` | A refusal is damage again: in a read; in a repair | Fails for the first. **Passes** for the second |
| | `a_key_that_is_refused_only_as_an_entry_is_repaired_is_not_taken_for_damage` | A refusal in a repair is damage again | New. Fails |
| [sdk_deletion_names_no_actor](bugs/address_serves_another_key.md) | `a_deferred_deletion_serves_only_its_own_key_and_is_logged_with_its_actor` | The address's headers | Fails |
| [groups_return_rows_unaudited](bugs/groups_return_rows_unaudited.md) | `the_ids_in_groups_aggregates_and_ground_truth_are_logged` | Groups' ids; the recall call's | Fails without either |
| [busy_minute_loses_usage](bugs/busy_minute_loses_usage.md) | `no_request_is_forgotten_however_many_tables_are_unsaved` | The oldest table is dropped again | Fails |
| [rotation_splits_a_record](bugs/rotation_splits_a_record.md) | `a_record_that_a_full_disk_cut_off_is_written_whole` | The check that the file is the same | Fails |
| [refusal_has_no_request_id](bugs/refusal_has_no_request_id.md) | `an_early_refusal_has_a_request_id` | A refusal's header | Fails |
| [uploads_void_every_key](bugs/uploads_void_every_key.md) | `one_tenants_uploads_cannot_use_up_the_file_descriptors` | The limit on connections, and keeping an unchanged file | Fails |
| [revoked_key_keeps_connections](bugs/revoked_key_keeps_connections.md) | `a_revoked_keys_clients_give_up_their_tenants_connections` | Closing on a 401 | Fails |
| [deleted_rows_still_fill_quota](bugs/deleted_rows_still_fill_quota.md) | `deleting_the_largest_rows_makes_room_under_a_quota` | Weighing | Fails |
| [slow_key_starves_its_tenant](bugs/slow_key_starves_its_tenant.md) | `a_slow_key_does_not_use_up_its_tenants_faster_one` | A time for each rate | Fails |

One more switch changed nothing: making `may_be_of_other_claim` fail on a refused key, which was the cause of `revoked_namespace_is_never_purged`.
Both `a_deleted_log_under_a_revoked_key_is_not_called_damaged_and_is_purged` and the tester's script still passed, so neither shows that this part is needed.
