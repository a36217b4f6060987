# Tests that changed when a tenant became an id

[The design](../tenant-ids.md) deletes the counting of handovers, and new claims.

| Test | What became of it | Why |
|---|---|---|
| All 24 of `crates/server/src/keys/tests/handovers.rs` | Retired | They tested the order in which a node saw key files. The three bugs that were open there keep their tests' names in `tenants.rs`, and pass. `earlier_customers.rs` has the same cases for notes that exist already. `a_renamed_reader_keeps_no_further_key_from_a_prefix_whose_tenant_is_there` is now the `auditor` of `renaming_a_reader_closes_nothing_to_new_tenants` |
| `a_prefix_within_or_around_another_tenants_is_refused_unless_it_is_meant` | Retired | A new name has names of its own, so there is nothing to refuse. `an_earlier_customers_new_key_reaches_no_more_than_its_others` has the refusal that remains |
| Each test that calls `Tenants::mint` with a prefix | Its key is made with `--shared` | They create namespaces with the admin key, under plain names. No assertion changed. `tenant_ids.rs` has the calls of a tenant with an id |
| `a_key_to_every_namespace_is_made_only_when_asked_for` | Its keys with no scope have `--shared` | With no flag, a key now reaches its own tenant only |
| `a_key_file_with_nested_prefixes_keeps_the_tenants_apart`, `a_departed_tenants_prefix_stays_closed_after_a_restore_into_a_new_bucket`, `erasing_a_tenant_spares_another_whose_prefix_lies_within_its_own`, `an_erasure_spares_what_two_tenants_share_and_fails_until_that_is_erased_too` | Their entries and notes are planted as an earlier release made them | Nothing makes those now. No assertion changed |
| `a_deleted_entrys_prefix_passes_to_another_tenant_only_on_purpose_even_after_a_restart` | The same. It no longer has the departed tenant's key, nor the 403 from before the restart | The note is planted under running nodes. `a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all` deletes an entry with no restart |
| The unit tests of the longest name in `layout.rs`, `floor.rs` and `part.rs` | They have a tenant's full name | It is longer |

# Expected failures of what was called a limit

That status is gone. These bugs are [open](../bugs/README.md) again, and the file of each names the tests that came back. The rest of this section is as it was written.

Each of these asserted something that the product does not promise, and was expected to fail. The manual now states each kind once, under [the limitations](../../docs/known-issues.md) or [the assumptions](../../docs/guarantees.md#when-an-assumption-is-broken).
Four also checked something that holds. Those keep that part, under a new name.

| Limit | Retired tests |
|---|---|
| [carried_backup_keeps_deleted_rows](../bugs/carried_backup_keeps_deleted_rows.md) | `a_purged_row_leaves_the_backups_though_its_namespace_is_left_out` |
| [followers_need_the_owner](../bugs/followers_need_the_owner.md) | `a_follower_answers_a_keyword_query_though_the_owner_died_amid_a_write_of_text` (now `a_follower_answers_a_query_by_id_though_the_owner_died_amid_a_write_of_text`), `with_sponsors_a_warm_query_reads_no_object_though_the_owner_is_slow`, `a_probe_takes_two_round_trips_though_an_owner_that_it_cannot_hear_goes_on_writing`, `with_sponsors_no_query_takes_half_a_second_through_a_takeover`, `without_sponsors_no_query_takes_half_a_second_through_a_takeover` |
| [killed_openers_prolong_pause](../bugs/killed_openers_prolong_pause.md) | `a_namespace_is_served_a_minute_after_only_those_who_were_loading_it_kept_being_killed` |
| [limits_overshot](../bugs/limits_overshot.md) | `writes_that_race_create_no_more_namespaces_than_their_key_may_have` |
| [long_queries_are_held](../bugs/long_queries_are_held.md) | `a_query_that_advances_is_held_no_longer_than_any_other_read` |
| [lost_last_entry](../bugs/lost_last_entry.md) | `the_loss_of_an_entry_together_with_every_object_that_mentions_it_is_noticed` |
| [missing_head](../bugs/missing_head.md) | `a_running_cluster_never_takes_a_name_that_lost_every_trace_for_unused` |
| [old_roster](../bugs/old_roster.md) | `a_node_whose_clock_stood_still_refuses_if_the_floor_is_put_back_exactly_as_it_knew_it` |
| [older_objects_name_no_owner](../bugs/older_objects_name_no_owner.md) | `an_older_builds_entry_in_another_namespace_is_damage` |
| [pins_move_together](../bugs/pins_move_together.md) | `pins_that_move_to_one_node_keep_to_the_limit` |
| [purge_done_before_late_put](../bugs/purge_done_before_late_put.md) | `no_segment_that_lands_late_brings_a_row_back_into_the_bucket_after_its_purge` (now `a_purge_ends_and_leaves_no_row_though_an_indexers_uploads_are_held_up`) |
| [purges_take_longer](../bugs/purges_take_longer.md) | `no_key_brings_a_deleted_id_out_of_the_bucket_after_the_deadline`, `by_default_a_deleted_row_leaves_the_bucket_within_about_an_hour`, `the_deadline_holds_however_many_namespaces_a_lost_node_leaves` (now `all_are_purged_in_the_end_however_many_namespaces_a_lost_node_leaves`) |
| [restart_slows_a_query](../bugs/restart_slows_a_query.md) | `no_query_waits_for_the_bucket_while_sponsors_restart_in_quick_succession` |
| [restarts_stop_sweeps](../bugs/restarts_stop_sweeps.md) | `a_deleted_namespace_leaves_the_bucket_though_no_node_lasts_for_a_grace_period` |
| [ruled_out_cannot_be_deleted](../bugs/ruled_out_cannot_be_deleted.md) | `deleting_repairs_a_sound_head_that_a_foreign_object_rules_out` |
| [slow_crash_loop_pauses_jobs](../bugs/slow_crash_loop_pauses_jobs.md) | `a_long_job_is_tried_within_a_minute_once_indexers_stop_dying_every_few_minutes` |
| [slow_query_beside_a_stop](../bugs/slow_query_beside_a_stop.md) | `a_long_query_is_answered_though_a_purge_takes_its_segments_in_every_attempt` |
| [small_promises_given_up](../bugs/small_promises_given_up.md) | `a_request_to_an_unused_name_lists_nothing_in_a_cluster_that_was_upgraded`, `a_namespace_that_has_been_idle_for_hours_takes_no_request`, `a_deleted_namespace_leaves_no_floor`, `with_sponsors_a_warm_query_reads_nothing_long_after_an_outage`, `without_sponsors_an_evicted_owner_too_refuses_writes_at_the_backlog_limit_with_a_429` (now `without_sponsors_writers_at_the_backlog_limit_are_refused_at_once_too`) |
| [stop_needs_spare_capacity](../bugs/stop_needs_spare_capacity.md) | `an_orderly_stop_fails_no_write_though_the_other_node_is_full` |
| [two_losses_after_a_restart](../bugs/two_losses_after_a_restart.md) | `a_process_that_has_rejoined_across_a_split_is_taken_as_a_second_sponsor_at_once` |
| [woken_router_refuses_new_write](../bugs/woken_router_refuses_new_write.md) | `a_router_that_has_just_woken_from_a_freeze_takes_a_new_write` |
| [wrong_head](../bugs/wrong_head.md) | `a_running_cluster_never_answers_from_a_head_that_was_put_back_with_its_floor` |
| [narrow_link_ends_lease](../bugs/narrow_link_ends_lease.md) | `a_burst_of_reads_that_takes_the_link_over_ten_seconds_to_go_round_costs_no_member`, `a_node_with_sponsors_stays_ready_while_cold_queries_fill_a_link_that_has_narrowed` |
| [upload_outlasts_receipts](../bugs/upload_outlasts_receipts.md) | `a_resend_is_recognised_two_days_later` |
