# Tests that went or changed with the marks

[The marks](../marks.md) have the reasons. Nobody but their author, a language model, has read these changes yet.

## Given back: a write that is in flight when an endpoint is switched (decision 4)

| Test | Change |
|---|---|
| `no_write_is_acknowledged_on_a_copy_that_only_its_resent_puts_reach`, `no_write_is_acknowledged_on_a_copy_that_its_puts_reach_after_the_read_of_the_pulse` | **Looser.** The PUTs are kept out for a second, where it was 300 ms. A write whose PUTs take less is now acknowledged on the copy |

The other case that decision 4 gives back had no test, since `the_loss_of_both_keys_of_an_entry_is_noticed_if_its_owner_died_as_it_acknowledged_it` has a lone node. It passes unchanged.

## Withdrawn: the wait for the floor (decision 4)

| Test | Change | With sponsors |
|---|---|---|
| `an_entry_is_not_acknowledged_on_the_floor_of_a_successor_that_missed_it`, `a_successor_reports_a_lost_entry_that_the_floor_came_to_mention_after_its_claim` | Run without sponsors. With them, the 500 comes at the first query, which the story needs to be answered | `damage/marks.rs` |
| `a_follower_shows_no_entry_that_only_the_floor_mentions` | Runs without sponsors, where it had failed and was left out. With them, the owner applies the entry before the floor has it | |
| `a_floor_that_is_lost_or_damaged_under_its_owner_fails_no_write` | The floor must be written anew by the acknowledgment only without sponsors | Within 1.5 s |
| `an_owner_that_has_served_begins_a_new_epoch_when_it_claims_again` | Three writes 1.5 s apart, where two came together. Those were both acknowledged within the floor's second, so the owner never gave up | |

## Stricter

| Test | Change |
|---|---|
| `a_write_to_an_open_namespace_takes_one_round_trip_however_long_that_has_been_quiet`, `a_write_takes_four_round_trips_to_a_new_namespace_and_three_to_an_idle_one`, `a_keyed_write_takes_three_round_trips_to_a_new_or_idle_namespace_and_a_deletion_five` | Each write has one round trip less |
| `writes_add_no_reads_of_the_roster_and_rewrite_the_floor_under_twice_a_second` | It was once a round trip |
| `no_write_is_acknowledged_on_a_copy_that_has_the_pulse_but_lacks_the_last_entry` | It has the lag of 0 again, which had been an expected failure of its own |
| `a_follower_answers_nothing_from_a_copy_that_has_its_latest_pulse` | No longer expected to fail. It runs only with sponsors, and without them is still [a limit](../bugs/endpoint_leads_to_copy.md) |

## Expected failures that became limits (decisions 5 and 9)

These bugs are [open](../bugs/README.md) again, each with an expected failure.

Each needs an endpoint that is switched to a copy which no request can tell from the original. None of them passed.

| Test | Limit |
|---|---|
| `no_write_is_acknowledged_on_a_copy_that_is_exactly_current`, `no_write_is_acknowledged_on_an_old_copy_that_was_made_while_its_node_slept` | [endpoint_leads_to_copy](../bugs/endpoint_leads_to_copy.md) |
| `a_node_that_wakes_on_a_copy_and_reaches_no_peer_answers_no_query_from_it` | [stale_query_during_inquiry](../bugs/stale_query_during_inquiry.md) |
