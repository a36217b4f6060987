# Tests that went or changed with the lease and the inquiry

[One proof](../one-proof.md) has the reasons. Each group names the decision that withdrew its promise.

## The lease has gone (what F6 and F11 said of the lease and of the default)

Retired:

| Test | It showed |
|---|---|
| `a_router_without_a_lease_passes_on_no_answer_that_rests_on_the_owners`, `a_follower_without_a_lease_takes_no_confirmation_that_rests_on_the_owners` | A cluster with different leases. No node of this build can hold one. |
| `a_rolling_restart_turns_the_lease_on_and_off_and_the_status_shows_it`, `a_longer_lease_than_the_rosters_is_waited_out_before_it_is_shed` | Changing the lease. Waiting one out is now `the_lease_of_an_older_member_is_waited_out_once_and_then_forgotten`. |
| `a_proof_never_waits_and_costs_five_reads_a_second`, `the_lease_of_a_slow_clock_ends_before_the_quarantine_of_a_fast_one` | The lease itself. The new test requires the margin of a quarter. |
| `a_roster_that_replaces_a_lost_one_waits_out_the_lease_of_a_node_that_may_have_survived` | That `adopt --force` read leases from the pulses. That command requires every process to be stopped. |
| `a_quarantine_runs_from_the_first_roster_that_showed_the_eviction`, `a_member_never_seen_counts_from_the_first_roster_new_enough_to_show_it`, `old_evictions_cost_no_memory_and_no_wait` | When each quarantine ended. What they showed of standings is now `a_process_that_the_roster_lacks_is_evicted_unless_it_may_have_joined_later`. |
| `a_bare_node_takes_no_sponsors_and_says_once_how_to_be_fast` | The old default. Now `a_bare_node_takes_sponsors_unless_it_is_told_not_to`. |
| Planted bugs `no-quarantine`, `early-release`, `no-clock-margin`, `reclaim-no-quarantine`, `adopt-without-quarantine`, `forget-earlier-eviction`, `stall-extends-lease`, `claim-while-evicted`, `overlap-without-successors-proof`, `overlap-without-deadline`, `probe-no-grace` | Rules that only a lease needed. `lease-from-reply` and `proof-at-expiry` stay, as `proof-from-reply` and `proof-at-the-same-instant`. |
| `leases.pml`, the `ownership.pml` that had a lease, and `HEAD_FIRST` in `replicas.pml` | The same. `succession.pml` is now `ownership.pml`, and has gained `BUG_OLD_ROSTER`. |

Changed:

| Tests | Change | Why it is as strict |
|---|---|---|
| Every staged or real-process test that named no mode | It has three sponsors, where it had a lease or read the roster. | No limit moved. The scenarios passed in this mode before, as a second pass. |
| Those that ran with and without a lease | They run with and without sponsors, and are renamed so. | The same assertions and limits. |
| Those that only turned the lease off | They take the default. | The part `unsponsored` runs the modules about freshness without sponsors too. |
| `under_a_lease_a_probe_takes_one_round_trip`, and the lease's half of `a_gap_that_a_paused_owner_left_costs_a_probe_no_round_trip` | With sponsors, and 460 ms for 260. | One trip needed a clock, so that promise went with the lease. The new limit allows exactly one more trip. |
| `followers_answer_every_query_through_a_takeover_and_the_successor_reads_no_entry_again` | 700 ms. | That was its limit without a lease. |
| The four stories of `tell_of_a_deposed_owner`, and `followers_outlast_a_long_quarantine_in_which_no_query_comes` | The lease is written into the roster, as an older member's. | The successor waits as long as before. Without that wait, three of them race its first floor. |
| `the_first_seeds_pass` | It counts runs with and without sponsors. | It counted those with and without a lease. |
| The seeds and the fault run | No lease is drawn, and three quarters of the seeds have sponsors. Faults that were timed by the lease are timed as they were without one. | Every run may now stop clocks, unless it presumes death. |

## The inquiry has gone (parts of S13)

Retired:

| Test | It showed |
|---|---|
| `a_node_that_comes_back_on_a_copy_acknowledges_nothing_there_while_a_peer_lives`, `a_peer_whose_own_inquiry_went_unanswered_still_catches_a_copy_later`, `a_node_that_wakes_on_a_copy_answers_no_query_from_it` | That a peer stops a node which wakes on a copy with its latest pulse. The test of the open bug stays. |
| `a_node_that_is_led_to_a_copy_without_pulses_stops`, `a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops` | That a missing pulse stops a process. The bucket gives the same replies as when pulses are deleted. `no_write_is_acknowledged_on_a_copy_from_before_the_node_started` covers the copies that can be told. |
| `a_node_whose_clock_stood_still_answers_nothing_from_an_old_roster_while_a_peer_lives`, and `BUG_CLEAR_WITHOUT_PEERS` in `evidence.pml` | The peers' word beside a read. That case is now among the model's limits. |

Changed:

| Tests | Change | Why it is as strict |
|---|---|---|
| `a_cluster_whose_pulses_were_all_deleted_serves_again_by_itself`, `two_nodes_that_are_led_to_a_copy_in_an_outage_do_not_stop_the_third`, `a_node_that_is_the_first_to_change_the_roster_of_a_copy_stops_no_other` | They are no longer expected to fail. | Stricter. |
| `a_pulse_that_is_deleted_or_damaged_is_written_anew` | No refusal is expected, and no process is restarted. | That refusal was the bug. |
| `a_node_that_is_led_to_a_copy_in_an_outage_stops_no_other` | It has sponsors too, pauses a peer in every case, and checks while the misled node still runs. | Stricter. |
| `a_node_on_a_copy_never_joins_the_original_whose_roster_is_replicated_to_it` | It waits a second between killing the standby and leading its endpoint back, as the other stories do. | The story itself led the standby's last PUTs to the original. Its assertions are the same. |
| `no_write_is_acknowledged_on_a_copy_that_has_the_pulse_but_lacks_the_last_entry` | Its earlier switch comes one round trip after the write, not at once. | At once, on seed 3, a swap of the floor that was still in flight landed in the copy, which so had the latest floor. That is the open bug `endpoint_leads_to_copy`, and no peer was ever asked there. Only the order of random draws had hidden it. **This is weaker by that instant**, which the decision on commits gives back. |
