# Tests changed with times, usage, customers' keys and backups

| Test | Change | Why |
|---|---|---|
| `a_write_is_refused_only_if_it_depends_on_what_was_cut_from_a_time` | Now `a_time_in_a_write_is_cut_as_it_is_in_a_row`. Its nine refusals expect an exact count of rows, and a replay is added | [A write's times are cut](../bugs/times_are_cut.md), and that 400 is withdrawn. No case is dropped |
| `only_a_fine_time_is_too_close_to_tell` | Now `a_batch_with_fine_times_can_be_written_if_newer_again`. Its refusal expects a 200, and a replay is added | The same |
| `usage_counts_the_bytes_of_a_write_whose_resend_alone_is_answered`, `no_erasure_is_certified_beside_versions_that_google_has_not_named`, `a_namespace_can_be_deleted_while_a_version_of_its_key_fails`, `rows_are_not_served_after_a_minute_if_their_reads_hang` | No longer expected to fail | Fixed |
| `a_large_row_that_is_deleted_is_not_billed` | No longer expected to fail. The bill must equal the rows' size, also after a restart | Stricter |
| `rows_are_not_served_after_a_minute_if_their_reads_fail` | Expects a 503 where it took anything but a 200, and also for a patch | Stricter |
| `the_namespace_can_be_deleted_and_its_name_used_again` | No longer expected to fail. Its half with a restart, which had never passed, is dropped | [Key leases](../key-leases.md): a 5xx is no refusal, so such a namespace cannot be opened |
| `a_node_that_has_just_started_deletes_it_though_only_its_log_fails` | Had never passed. Now `a_node_that_has_just_started_serves_nothing_and_deletes_it_once_the_store_says_why` | The same |
| `a_namespace_whose_version_has_failed_for_long_gets_a_424_and_comes_back`, `a_namespace_whose_key_the_store_refuses_with_a_503_gets_a_424_and_can_be_deleted` | Expect a 503, and are named so | The same: only a refusal gives a 424 |
| `a_first_write_gets_a_424_if_only_its_key_fails_and_a_503_if_plain_writes_fail_too` | Now `a_first_write_gets_a_424_only_if_the_store_refuses_its_key`. The 5xx expects a 503, and a true refusal is added | The same |
| `a_disabled_version_of_a_key_is_noticed_though_the_store_answers_with_a_503`, `a_disabled_version_of_a_key_is_noticed_though_each_503_is_slow` | Wait for a minute, where they waited for a line in the log | No revocation is inferred. The minute is the promise |
| `rows_are_not_served_for_long_under_a_key_whose_canary_alone_keeps_failing`, `a_key_that_is_known_to_fail_is_not_tried_again_for_each_request` | Retired | They tested the canary, and the counting of its failures |
| `a_canary_under_a_disabled_version_does_not_shut_a_newer_namespace_for_good` | Now `a_disabled_version_does_not_shut_a_namespace_that_has_nothing_under_it` | Stricter: it is never shut |
| `a_revocation_is_noticed_though_the_canary_is_under_another_version_of_the_key` | Renamed only | |
| `a_purge_is_never_said_to_be_done_once_the_bucket_keeps_versions` | Gives `--soft-delete-is-off` | Without it, the half on Google would pass for another reason |
| `an_archive_of_f7ab0146_is_restored_added_to_and_erased_from` | Now `an_archive_of_f7ab0146_is_restored_and_erased_from_but_not_added_to`. Every restore stays | [Such archives are not added to](../bugs/prefix_backup_after_upgrade_stops_keep.md) |
| The tests in `backup_succession.rs` that remove marks | Remove only the origin, as 78f40ed8 leaves it out for an idle head | The same. They still test the rule that stays |
| `a_backup_of_one_tenant_after_an_upgrade_leaves_the_others_free_to_delete`, `the_original_cluster_may_restore_before_its_first_backup_after_an_upgrade`, `a_namespace_that_the_first_backup_after_an_upgrade_could_not_read_may_be_replaced` | Had never passed. Their stories now run on a release's archive, as `deletions_and_restores_between_backups_of_some_tenants_stop_none` and `a_namespace_that_the_last_backup_could_not_read_may_be_replaced` | The same |
| The simulation's reference for `Hybrid` | Tied rows share a rank | [So does the product](../fusion-ties-and-small-gaps.md). It still compares the whole order |
| `a_revoked_key_does_not_make_a_poll_say_that_a_finished_copy_has_failed` | Also checks the poll's `token` and `type` | Stricter |
| `reminders_that_a_wrong_clock_has_dated_hold_up_no_purge` | Moved to a patch for a while, and back unchanged | It failed with sponsors until [its bug](../bugs/reminders_delay_purge.md) was fixed |
