# Tests that went or changed when queries came to outlast an outage

[Outages](../outages.md) has the reasons. Nobody else has checked this list yet.

## The refusals in an outage are withdrawn

| Test | Change |
|---|---|
| `requests_are_held_through_a_short_outage_and_refused_at_once_in_a_long_one` | It runs without sponsors, as it was, and with them on a name that is not open. Its times are the same |
| `in_an_outage_new_requests_are_refused_at_once_whatever_they_would_wait_for` | With sponsors, the open namespace must be answered within the same 500 ms. All else must still be refused |
| `in_an_outage_no_read_waits_for_a_deletion_that_was_under_way_when_it_began` | With sponsors, a 200 or a 404 is allowed too, within the same 500 ms. One such read is now recorded, and so checked |
| `without_the_bucket_nodes_refuse_and_then_recover` | It runs without sponsors, as `without_the_bucket_or_sponsors_nodes_refuse_and_then_recover`. A new test requires answers with them |
| `in_an_outage_of_the_bucket_a_node_is_live_but_not_ready_and_status_fails` | It runs without sponsors. A new test requires that a node with one stays ready, and that `freshet status` still fails |
| The test that provokes every alert's metrics, in `monitoring.rs` | It provokes a hedge by pausing the owner, since an outage no longer stalls a query. It also provokes `freshet_bucket_outage` |
| `an_idle_node_gives_its_sponsors_up_and_then_needs_no_fence` | Retired for `an_idle_node_keeps_its_sponsors` |
| `nobody_is_evicted_when_the_bucket_turns_slow_for_them_all` | It no longer draws tickets to keep its nodes from idling |
| `an_owner_that_may_be_stale_refuses_a_write_rather_than_report_damage` | The owner loses its peers too. With only the bucket gone it has its proof, and the damage that it reports is real |
| The seeds that presume death | Their processes now say so in the roster, as real ones do. They used to stand for any wrong evidence, which can now harm a majority that lacks the bucket. The new fault `Secede` has an operator fence a live owner whenever that must be harmless |

## A test that was wrong

`a_fault_that_all_share_evicts_nobody_while_sponsors_change` left large packets dropped for the read that ends every story.
A forwarded reply then never arrives, so that read passed only if its client picked the owner in time, and one seed no longer did.
The story now ends the fault after its own check, as the one beside it does.

## The new demand of the seeds was narrowed twice

It asked for answers from a namespace that was half created, and from one that was not yet cached. Four of 2,400 seeds [failed for that](../outages.md#the-checks-can-fail), each with a 503.

## Three weakenings are undone

| Weakening | Now |
|---|---|
| [`warm_queries_and_idle_namespaces_make_no_bucket_request`](merge.md) allowed 80 reads of the roster in its first second | It allows what the schedule makes in the time that has passed, which is 24 in 0.9 s. A query adds to that only if it was seen to take over 25 ms. The first bound, of 15 a second, is below the schedule's 18.3 |
| [No test failed](merge.md#planted-bugs) without the guard in `hear_from_peer` | `peers-roster-stops` is planted again, and fails `a_node_that_changes_the_roster_of_a_copy_and_runs_on_stops_no_other` |
| [Only 11% of the seeds](README.md#looser) paused a node with a write, or with a clock that ran | `Plan::stops_clocks` is drawn as that page says, so over half do. Clocks therefore stand still in half as many runs as before |

`service_is_whole_soon_after_every_process_is_killed_under_a_limit` passed once, and is expected to fail again, now over four seeds. Its file's check that the limit was met now counts
the refusals of the whole run, and excuses no slow run, as [the second reading](README.md#not-listed-by-its-author) asked. It had counted only 5 s past the fault, before any takeover.

`a_queue_is_kept_as_short_under_a_low_limit` is no longer expected to fail, and has its first bounds.
