# Tests changed for the one rule for resends

[The rule](../one-rule-for-resends.md) withdraws W28, and what B6 and B17 said of a resend with no header whose connection
is open. Unless a path is given, the tests are the simulation's scenarios.

## Retired, since they asserted a 409 for a live client with no header

`a_live_client_with_no_header_is_never_refused_directly_or_through_a_proxy` and
`a_live_clients_plain_repeat_takes_effect_whoever_owns_the_namespace_by_then` assert the opposite.

- `a_late_attempt_with_neither_header_does_not_bring_a_row_back`
- `a_plain_repeat_does_not_delete_what_its_first_run_patched`
- `a_plain_repeat_does_not_bring_back_a_deleted_namespace`
- `behind_a_proxy_the_twin_of_a_refused_change_is_refused_after_the_hold_is_lifted`
- `behind_a_proxy_a_refused_write_is_not_applied_after_other_rows_have_changed`
- `behind_a_proxy_a_refused_change_does_not_follow_a_deletion_that_found_nothing`
- `a_refused_drop_cannot_be_repeated_once_any_row_has_changed`, and its control `a_refused_declaration_takes_effect_if_it_is_repeated`
- `a_refused_write_can_be_repeated_unless_its_own_rows_have_changed`
- the expected failures `the_twin_of_a_refused_change_is_refused_behind_a_proxy_that_leaves_no_sign` and
  `the_twin_of_an_attempt_that_got_a_424_is_refused_behind_a_proxy_that_leaves_no_sign`

## Retired with the sniffing of runtimes and proxies

| Test | What stands in its place |
|---|---|
| `a_write_that_a_javascript_runtime_sends_twice_takes_effect_once`, `a_small_write_or_a_resend_that_a_known_proxy_sends_again_takes_effect_once`, `a_late_copy_of_a_deferred_attempt_is_not_applied_once_the_call_before_it_is_forgotten`, and the expected failure `a_write_that_a_proxy_sends_again_after_a_lost_reply_takes_effect_once` | `a_write_takes_effect_once_whichever_of_its_requests_a_proxy_or_a_runtime_sends_again`, for both sizes and counts, with no sign of a runtime or proxy |
| `a_resend_is_never_deferred_nor_is_an_sdk_that_might_resend_after_a_fetch` | Nothing: the rule defers every attempt |
| `an_equal_count_is_taken_for_a_copy_only_from_a_java_sdk_that_may_have_made_one` | **Nothing.** That SDK, before 1.13, needs a key to be safe from its library's copies of a POST |
| `a_deferred_copy_of_a_deletion_that_was_not_deferred_takes_no_later_namespace`, `a_runtimes_deferred_copy_of_a_write_that_was_not_deferred_is_not_applied` | They concerned the upgrade to `format-5`. `a_deferred_resend_of_an_attempt_that_was_not_deferred_is_not_applied` is its like for `format-8` |

## Changed

| Test | Change, and why it is as strict |
|---|---|
| `a_late_attempt_with_neither_header_is_dropped_and_a_live_clients_repeat_is_applied` (renamed), `an_abandoned_plain_repeat_undoes_no_kind_of_change_whatever_its_first_answer_was` (renamed), `a_late_deletion_whose_resend_found_no_namespace_is_dropped`, `a_duplicate_deletion_whose_receipt_is_lost_spares_the_next_namespace`, `a_late_purge_does_not_end_the_history_that_came_after_its_resend`, one test in `clocks.rs` | The twin with no header comes on a closed connection, and gets the probe's 503 in place of a 409 (W28). The purge's test no longer has a count of 2 answered after an applied count of 1: that is now "unknown", and no SDK that only counts can purge |
| `the_twin_of_an_attempt_that_got_a_424_undoes_nothing_now_or_after_its_receipt_has_expired` | It joins `the_twin_of_an_attempt_that_got_a_424_undoes_nothing_but_its_call_can_be_made_again` and `a_twin_with_a_key_or_a_count_is_refused_after_the_receipt_of_its_424_has_expired`. A key gets its 424 again with no sign of a proxy, and the rows are read. The cases with no header go (W28) |
| `a_call_that_is_repeated_all_through_a_long_revocation_takes_effect_at_most_once` (renamed), `a_call_with_no_key_that_got_a_424_can_be_made_again` (renamed), `the_receipt_of_a_424_lasts_its_window_though_the_head_was_far_behind_the_log` | A key's first final answer stands, be that a 424 or an earlier 200 |
| `a_resend_is_refused_long_after_a_higher_count_has_found_nothing_to_do` | 503 in place of 409. It still applies nothing |
| `a_key_gets_its_first_answer_for_a_day_whatever_its_count` (renamed), `copies_that_are_abandoned_again_and_again_keep_no_deleted_source_from_being_purged` | The first answer in place of "unknown". Nothing is applied, as before |
| `after_a_deletion_under_a_revoked_key_no_clients_key_is_served_but_other_calls_are` | It replaces the expected failure `a_new_key_is_served_after_a_deletion_under_a_revoked_key`, whose wish the rule denies |
| `damage/forgotten.rs`, the rig of `damage/`, `a_deletion_repairs_a_namespace_whose_receipts_are_lost`, `a_first_attempt_that_arrives_after_a_deletion_is_dropped_if_its_client_has_hung_up`, `behind_a_proxy_no_late_first_attempt_brings_back_a_namespace_whose_log_was_lost`, `an_undeletion_recovers_the_receipts_that_a_revocation_hid_from_the_deletion`; on real processes `probes.rs`, `no_attempt_with_a_count_brings_back_a_namespace_that_was_deleted_with_its_log_unread` (renamed), and one test in `customer_keys.rs` | In a gap, a key with a count of 0 is now refused, and a live client with no header is served. So the two change places |
| `a_late_first_attempt_with_a_key_does_not_bring_back_a_namespace_whose_log_was_lost`, `a_repeat_is_applied_though_its_first_attempt_never_arrived` | They were expected to fail, and now pass |
| `a_full_backlog_refuses_a_write_before_its_202_at_every_node`, `a_body_that_cannot_be_held_gets_a_429_and_a_refused_one_frees_its_memory`, `a_copy_of_a_deferred_call_that_was_refused_is_not_applied_later` | The first two replace `an_hour_old_write_that_is_made_again_is_deferred_in_place_of_its_429` and `a_repeat_that_cannot_be_held_is_applied_and_an_answered_body_soon_frees_its_memory`. A 429 now comes before the 202, since it no longer puts the resend in doubt |
| The other tests in `deferrals.rs`, and `a_late_attempt_to_start_a_copy_does_not_undo_its_deletion` | A current SDK's attempt gets a 202, which the test fetches. `a_transports_copy_of_an_older_sdks_deletion_takes_no_later_namespace` (renamed) sends no `Prefer`, to go on testing the counts |
| `tests/clients/resends/test_late_attempts.py` | The relay loses the first 200, and not the first reply. A current SDK's call must now succeed where it could raise an error. What was asserted of counts is asserted with the SDK acting as an older one |
| `test_what_the_sdks_add_is_ignored` | It sends each of the two headers alone, since together they now defer the write |
| `a_node_can_be_told_to_refuse_changes_without_an_idempotency_key` | One more case: an SDK's attempt gets its 202 |
| The helpers `succeed`, `send_on_purpose` and `confirming_repeats` | They no longer resend after a 409, which is stricter |
| The seeds' clients | A twin with no header always comes on a closed connection (B6). In return, any request of a current SDK may be copied on an open one, and so may a steward's keyed attempt or fetch in a gap. A steward makes a new call after a 424 that stands |
| The fault run | Half of the ledgers' writes with no key are now deferred, with a copy of the attempt |
