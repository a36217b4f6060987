# Tests retired or changed with the older formats and the witnesses

## Retired by [one format at run time](../one-format.md)

Each tested a cluster with a feature through `format-7` off, which no longer runs. The promises were R5, S18, S21 and W30, and part of R3.

| Test | What it checked, and what still does |
|---|---|
| `a_schema_is_left_unsettled_only_once_no_older_build_can_read_it`, `a_vector_is_dropped_only_once_no_older_build_can_read_it`, `an_untyped_array_is_added_only_once_no_older_build_can_read_it` | Refusals before a feature was on. The functions are gone |
| `no_large_merge_takes_its_text_index_from_an_owner_of_an_older_build`, `no_sponsor_is_taken_while_an_older_build_could_join`, `no_step_is_sent_while_a_member_lacks_the_feature`, `a_deletion_that_names_rows_is_not_passed_to_an_owner_that_may_be_older`, `the_source_of_an_unfinished_copy_is_not_deleted_while_a_node_would_forget_its_past` | Care for members of older builds, beside which a process no longer starts |
| `a_loan_names_no_origin_until_format_7_is_on`, `a_restore_before_format_7_neither_makes_nor_unmakes_a_hold`, `a_deletion_straight_after_undo_is_turned_on_can_be_undone` | What was stored before, or just as, a feature was turned on |
| `the_loss_of_an_entry_is_noticed_even_if_its_owner_died_as_it_acknowledged_it` | A commit with one key. Its twin for both keys stays |
| `an_owner_that_dies_before_its_marker_is_saved_leaves_no_entry_behind` | A commit with one key, which waited for its marker. `a_mirrored_entry_that_it_leaves_is_indexed_and_listed_unprompted` stays |

## Changed with it

| Test | Change | Why it is as strict |
|---|---|---|
| `no_damage_to_a_namespace_whose_slots_have_one_key_misleads_or_destroys`, `a_damaged_seal_can_be_put_back`, `what_an_older_owner_has_collected_of_a_copys_restore_point_is_no_damage`, and those of `damage/backing_up.rs` with one key | The log with one key is made by stripping a stored bucket | The same harms and assertions, now with this build's owner opening the older log |
| `an_epoch_gains_its_mirrors_midway_once_the_feature_is_on` | Is now `a_log_whose_slots_have_one_key_gains_mirrors_with_its_next_owner` | The same loss and checks. No epoch changes midway any more |
| `a_follower_shows_no_entry_that_only_the_floor_mentions`, `a_floor_that_is_lost_or_damaged_under_its_owner_fails_no_write` | Run with two keys | Such an entry waits for its floor too, and the assertions are the same |
| `a_follower_notices_a_run_of_lost_entries`, and the users of `answers_beside_a_large_entry` and `probes_share_one_copy_of_each_entry_in_doubt` | Write text that does not compress, where they turned every feature off | The entries are as large, which two of them assert |
| `an_entry_is_compressed_only_once_the_feature_is_on_and_never_looks_like_a_seal` | Is now `a_compressed_entry_never_looks_like_a_seal` | Its first assertion was of the withdrawn promise |
| `a_hold_that_only_its_mark_shows_is_not_restored_where_that_would_be_lost` | Is now `nothing_is_restored_into_a_cluster_that_could_misread_it` | The whole restore is refused, and not one namespace |
| `this_build_evicts_older_members_that_still_run_and_keeps_them_out` | Is now `this_build_changes_nothing_while_an_older_member_runs_and_evicts_those_that_have_stopped` | The rule changed on purpose. It keeps the other assertions, and `an_older_member_that_slept_through_the_upgrade_stays_out` has a live member that is evicted |
| `adopting_an_old_roster_turns_no_feature_off_and_no_other_on` | Puts back the roster of `2dae3d4`, and expects `format-8` to stay off | Only that feature can be off after a start |
| `the_bucket_of_every_stored_format_is_served_whole` | Expects `format-7` to be on unasked, and enables `format-8` | The same reads, before and after |
| `a_cluster_is_upgraded_rolled_back_and_upgraded_again_without_a_failed_request` | Crosses `format-8`, and not `compressed-log` | The same load and restarts. It looks for the feature in every object, not only the log, and has the older build restore a newer backup. The older tool that must refuse afterwards is `backup`, since `verify` refuses only objects that use the feature |
| The seeds' `upgrade.rs` | Turns on `format-8` | Their undeletions no longer wait for a feature |

## Retired with [the witnesses](../deadly-requests.md)

Decision 5 withdrew L22's promise about a client's resends, to which the witnesses' own tests belong. Four of these were expected to fail.

- `a_client_that_insists_after_five_refusals_is_held_until_its_request_may_be_sent_again`
- `a_client_that_never_stops_resending_is_held_for_longer_after_each_death`
- `a_client_that_never_stops_resending_kills_no_third_node`
- `a_first_resend_that_comes_a_minute_late_kills_no_third_node`
- `a_first_resend_that_comes_seconds_after_its_victim_was_replaced_kills_no_third_node`
- `a_large_write_whose_nodes_die_as_they_send_it_to_the_bucket_kills_no_third`
- `a_query_across_namespaces_reaches_no_third_node_before_any_has_survived_it`
- `a_read_that_kills_its_node_counts_in_an_outage_with_sponsors_too`
- `a_read_that_kills_its_node_counts_though_its_router_has_lost_the_bucket`
- `a_request_that_was_served_and_then_turns_deadly_kills_no_third_node`
- `a_small_write_whose_nodes_die_as_they_finish_their_work_on_it_kills_no_third`
- `a_small_write_whose_nodes_die_while_it_is_on_its_way_to_the_bucket_kills_no_third`
- `a_witness_that_misses_an_acquittal_and_is_not_evicted_is_told_again`
- `a_witness_that_newcomers_have_displaced_is_told_of_an_acquittal`
- `a_witness_that_the_router_cannot_reach_for_over_a_minute_is_told_of_an_acquittal`
- `an_earlier_death_is_not_held_against_a_request_that_was_since_found_applied`
- `an_old_death_does_not_seem_recent_because_a_witness_was_paused`
- `an_old_note_is_not_held_against_a_request_though_all_who_knew_better_have_restarted`
- `an_old_note_is_not_held_against_a_request_whose_server_and_router_have_both_died`
- `an_old_note_is_not_held_against_a_request_whose_server_died_before_the_witness_returned`
- `an_sdks_resends_kill_no_third_machine_though_dead_ones_refuse_no_connection`
- `an_sdks_resends_kill_no_third_node_though_each_victim_is_replaced_at_once`
- `an_sdks_resends_kill_no_third_node_though_every_witness_is_evicted_between_them`
- `an_sdks_resends_kill_no_third_node_whichever_nodes_they_come_to`
- `resends_kill_no_third_node_if_witnesses_are_evicted_and_return_while_one_is_running`
- `the_death_of_a_node_that_had_answered_is_not_held_against_a_request`

## Changed with them

| Test | Change |
|---|---|
| `a_hedged_query_kills_no_third_replica` | The call goes through a node that is no replica. A router that dies with the request is the withdrawn case |
| `a_harmless_resend_outlives_two_owners_that_are_killed_for_another_reason`, `a_node_that_was_replaced_before_a_call_failed_does_not_stand_in_for_its_first_victim` | No longer expected to fail |
