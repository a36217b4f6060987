# A second reading of the tests that changed since `78f40ed8`

The reader was a language model that wrote none of the changes. It read the differences in all test code, models, planted
bugs, counted costs and `scripts/test`, and compared the names of the tests before and after. **It built nothing and ran no
test,** so its mends were untried. [What came of them](#what-came-of-the-mends) is below. It read up to `65cc615a`. The authors' lists are the other files in this folder.

- **Withdrawn:** a decision withdrew the promise, or deleted the mechanism.
- **As strict:** the test that replaces it asks as much, or more.
- **Looser:** neither. Each of those has a number under [Looser](#looser).

## The authors' lists

| [One format, and the witnesses](format.md) | Verdict |
|---|---|
| The 13 tests of clusters with an older feature off | Withdrawn |
| The 26 tests of the witnesses, and the door of `a_hedged_query_kills_no_third_replica` | Withdrawn |
| Logs with one key, large entries, restores, adoption, stored buckets and older members | As strict |
| The rolling upgrade | Looser: 5 |

| [The lease and the inquiry](proof.md) | Verdict |
|---|---|
| The lease's tests, models and 11 planted bugs; the probe's 460 ms and the takeover's 700 ms | Withdrawn. `claim-while-evicted` can still be planted, but `ownership.pml` shows that such a claim is harmless once there is no lease |
| The inquiry's tests, and copies without pulses | Withdrawn |
| `a_node_whose_clock_stood_still_answers_nothing_from_an_old_roster_while_a_peer_lives` | Withdrawn with the peers' word. It passed before, and was about a rollback and not a copy, so [that stale answer](../bugs/old_roster.md) is now possible beside a living peer |
| The stories of `tell_of_a_deposed_owner`, the standby's extra second, and the former expected failures | As strict |
| The switch to a copy that lacks the last entry | Looser: 2 |
| The seeds | Looser: 3 |
| Tests that take the default, or run with and without sponsors | Looser: 6 and 7 |

| [One rule for resends](resends.md) | Verdict |
|---|---|
| The 409s for a live client, the sniffing, keys in a gap, and a key's 424 | Withdrawn. Java's SDK before 1.13 loses a protection, as the list says |
| The deferrals, the SDKs' tests, the fault run and the seeds' clients | As strict. The seeds' new doubt about a copied fetch counts only when the SDK has given up |
| The purge's resend, a keyed duplicate deletion, and a refused declaration | Looser: 10, 11 and 12 |

| [Pages and the search](search.md) | Verdict |
|---|---|
| Pages | As strict, and mostly stricter |
| The recall at each target, and the forced sieves | Withdrawn. Q45 in `testing/promises.md` should now say that it is about pages |
| The search on several threads | Looser: 9 |

| [Tenants, and limits](tenants.md) | Verdict |
|---|---|
| Handovers, overlaps and claims | Withdrawn |
| Keys that are planted as an earlier release made them | As strict |
| The expected failures of 24 limits | Withdrawn. Each is a broken assumption or a limit by design, and no passing test went with them |

| [Times, usage, keys and backups](usage.md) | Verdict |
|---|---|
| Fine times; a 503 where a 5xx gave a 424; the canary; adding to an archive of `f7ab0146` | Withdrawn. With them went the deletion, after a restart, of a namespace whose reads get a 5xx |
| Bills, erasure on Google, succession of backups, and the reference's tied ranks | As strict |
| The misdated reminders | Looser: 1 |

| [`freshet serve`](bench.md) | Verdict |
|---|---|
| Both changes | As strict |

## Looser

The worst come first. Scenarios are in `testing/simulation/tests/scenarios`.

| | Test | What was lost | Mend |
|--:|---|---|---|
| 1 | `reminders_that_a_wrong_clock_has_dated_hold_up_no_purge`, once in `many_names.rs` | It failed with the default sponsors, and was moved to a patch with its cause untraced. [Its bug](../bugs/reminders_delay_purge.md) is open with no expected failure, so `scripts/list-bugs --check` fails | Put the scenario back, and fix the sweep. Until then make it two tests that set `plan.sponsors`: with 0 it passes, and with 3 it expects `known bug reminders_delay_purge` |
| 2 | `no_write_is_acknowledged_on_a_copy_that_has_the_pulse_but_lacks_the_last_entry` in `commits.rs` | It failed on seed 3, and its first lag went from 0 to 151 ms. What was given back is a write that is in flight at the switch. Here one write is acknowledged before it, and the next begins after it | Restore `ms(0)`. If a late swap of the floor cannot be told from a current copy, keep that lag as its own test, which expects `known bug endpoint_leads_to_copy`, and say so in that bug's file |
| 3 | The seeds: `suspend` in `faults/mod.rs`, and `PauseWithWrite` in `faults/pauses.rs` | Both now need `presumes_death`. So a suspended node's clock runs, and "applied a write held through a pause" is asserted, in about 11% of runs. It was over half | Draw `Plan::stops_clocks` as `!presumes_death && dice.chance(0.5)`, and use it in those two places and for the freeze at a read of the roster. Then see that `route-after-pause` and `sequence-after-pause` are caught, and record their seeds anew |
| 4 | `processes_ask_for_little_more_than_is_served_and_share_it` and `a_queue_in_the_store_is_drained_and_kept_short` in `crates/bucket/tests/bucket/throttling.rs` | They are new, and their first limits were switched off and then fitted to the results. An excess of 1.15 became 1.2 and 1.3, where the aim is 1.2. Shares within a factor of 3 became an eighth of a fair share. A median delay of 600 ms became 1,200, and the worst delay is no longer bounded | Hold every case to 1.2 and to the factor of 3, and the queue to 600 and 1,500 ms. Make each case that misses an expected failure of an open bug |
| 5 | `a_cluster_is_upgraded_rolled_back_and_upgraded_again_without_a_failed_request` in `crates/freshet/tests/cluster/upgrade.rs` | It no longer waits for an object in the new format. Its load has no `f16` vector and no tenant, so nothing that it writes names `format-8` even once that is on. The check that nothing does so before cannot fail | Write `f16` vectors to some of its namespaces, enough to be logged in 16 bits. After enabling, wait until `objects_of_newest_format` is not empty. Restore the older `verify`'s "written by a newer version" |
| 6 | `part_unsponsored` in `scripts/test` | `--sponsors 0` stays, but these no longer run with it: both `a_frozen_follower_is_never_stale_…`, `an_answer_beside_an_entry_in_doubt_names_no_commit_stamp`, `a_namespace_that_is_copied_onto_itself_gets_no_deleted_row_back`, `an_entry_that_a_frozen_owner_uploads_on_waking_is_collected`, and nearly all tests of real processes | Add those five to the filter. Add `--test cluster` with the modules `durability`, `location`, `repairs`, `gateway` and `slow_link`, which ran both ways |
| 7 | In `links.rs`, `a_bucket_that_has_become_slow_is_not_taken_for_a_narrow_link`, `an_outage_that_follows_a_narrow_link_is_noticed_as_soon_as_any_other`, and the cases with 0 of the two tests beside them. In `spreading.rs`, the head start of 450 ms. `damage/pairs.rs` | A lease of 0 became no sponsors. The second pass used to run those with three, which is now the default. The pairs have sponsors in 30% of their cases, where they had them in 70% | Run each case for `sponsors in [0, 3]` |
| 8 | `query-wide-from-disk` in `testing/costs/counts.toml` | An audit of recall was recorded into it: 602 KB read for 75, and 8 rounds for 1.2. Its 3% now hide a quarter of the query's own bytes | Keep audits out of that case, and record it anew. Expect about 75 KB and 1.2 rounds |
| 9 | `approximate_searches_keep_their_recall_and_their_pages_fit_together` in `crates/search/tests/search/parts.rs`, and `a_vector_search_finds_the_same_rows_on_several_threads_which_share_its_bound` in `threads.rs` | Both now search only pages, which are exact. Neither checks the recall of plain `ANN` under a shared bound | In the first, count `found` from `Effort::Target(RecallTarget::HIGHEST)`. In the second, also search with that effort on several threads, and require 0.99 of the exact rows |
| 10 | `a_late_purge_does_not_end_the_history_that_came_after_its_resend` in `repeats.rs` | A count of 2 after an applied 1, with nothing between, was answered. That step was deleted, though W19 still promises a 200 | Restore `for retry_count in [1, 2]`. Or assert the unknown outcome, and except purges in W19 and the manual |
| 11 | `a_duplicate_deletion_whose_receipt_is_lost_spares_the_next_namespace` in `receipts.rs` | The twin with a key also comes on a closed connection now. Only the one with no header had to | With a key, keep `assert_eq!(delete().await, Attempt::Unknown)` |
| 12 | `a_refused_declaration_takes_effect_if_it_is_repeated`, once in `repeats.rs` | It asserted a 200, which is still promised. No ordinary story changes a schema | Restore it with `repeat_refused_declaration`, and expect `(200, false)` of the drop |

## What came of the mends

Another model applied them, and ran each mended test once. A restored test that failed stays in its strict form, as an expected
failure beside the form that passes. The reader has not checked these changes.

| | State | Result |
|--:|---|---|
| 1 | Mended, apart from this pass | The test is back in `many_names.rs`, and [its bug](../bugs/reminders_delay_purge.md) is fixed |
| 2 | Open bug: [endpoint_leads_to_copy](../bugs/endpoint_leads_to_copy.md) | With no lag, seed 3 acknowledges a write on the copy |
| 3 | Still looser | Not part of this pass |
| 4 | Open bug: [throttle_misses_its_bounds](../bugs/throttle_misses_its_bounds.md) | Three cases of five that refuse, and one of two that queue, hold the first bounds. The others have four expected failures |
| 5 | Mended | It passes with `78f40ed8`, and with this build less its newest feature. A first run, with `RUST_BACKTRACE=1`, failed because a backtrace pushed the older node's refusal out of the lines that the test reads |
| 6 | Mended | The five scenarios and the five modules' 34 tests pass with no sponsors. The other tests of real processes run only with three |
| 7 | Mended | Each case passes with 0 and with 3. A second test runs the sample of pairs with the other choice |
| 8 | Mended | No audit ends in that case. It reads 74 KB in 1.22 rounds |
| 9 | Mended | Both hold 0.99. On several threads, plain `ANN` found all 3,552 rows |
| 10 | Since fixed: [purge_resend_told_unknown](../bugs/purge_resend_told_unknown.md) | The count of 2 gets an unknown outcome |
| 11 | Mended | The twin with a key comes on an open connection, and then on a closed one |
| 12 | Mended | Both the declaration and the drop take effect |

The mends of the next table that have no number were not applied. All of `throttled_store.rs` was run as it is, and passes, with
its one expected failure.

One test that nobody had changed failed beside these: `an_idle_node_answers_a_query_whose_reads_take_twenty_seconds` in `links.rs`
got a 429 after 79 ms. It seems that the throttle takes a narrow link for a queue, and that a query's own reads then got its later ones refused.
A query's records are now admitted together, and the test is unchanged.

## Not listed by its author

| Change | Verdict | Mend |
|---|---|---|
| The limits in `throttling.rs` | Looser: 4 | Above |
| The new load in `throttled_store.rs` went from 60 namespaces and 40 writes a second to 150 and 25 | Not shown to be as strict. The same commit began to require that the limit is met. Its bound of 1.2 counts only refusals, so it cannot fail where the store queues | Run both loads. Compare the requests that arrive with the limit, for a queue too |
| `service_is_whole_soon_after_every_process_is_killed_under_a_limit` became an expected failure | It keeps its 20 s, and its bug is open. But it is now excused from "the limit was never met", so its slow recovery may not be the limit's doing | Count the refusals until service is whole, and require some in every run. Run it once with no limit, and fix the bug |
| The counted costs, and a pause of 1 ms before the rig's audits | Looser: 8. The other rises are those of a roll call | Above |
| `approximate_searches_keep_their_recall_and_their_pages_fit_together` | Looser: 9 | Above |
| `writers_at_the_backlog_limit_are_refused_at_once_before_and_after_a_takeover` now always excuses an evicted owner's 503 | Withdrawn. It did so without a lease, and that is a stated limit | None |
| The planted bugs `defer-a-resend` and `successor-applies-repeats` went, and `apply-abandoned-attempt` has another meaning | Withdrawn with the rule for resends | None |
| The seeds draw other plans, and `caught.toml` keeps its old numbers | Not known | Run `scripts/plant-bugs`, and record them anew |
| `model/check --quick` no longer shows that `ownership.pml` holds with repeats, or with three nodes | Those runs were of the model with a lease. The full check has both | Move `with_repeats` and `three_handing_over` into the quick check, if they are quick enough |
| The seeds' long takeovers, `BUG_NO_GRACE` in `replicas.pml`, and the lease's cases in `absences.rs` | Withdrawn with the lease | None |
| `a_prefix_that_was_handed_over_is_its_heirs_alone` in `claims.rs` | Withdrawn with the claims | None |
| The sieve's tests of its failure rates use only `Leeway::Wide` | As strict for that leeway. The default's has only tests of recall | Run them for each leeway, against its own rate |
| `a_token_outlives_its_node_unless_that_held_its_body`, `a_lease_that_is_still_valid_does_not_make_up_for_a_lost_seal`, `a_lease_needs_a_unit_unless_it_is_zero`, and others that were renamed | As strict | None |
| The tenants of the `hostile` benchmark have `--allow-overlap` | As strict | None |

## A reused name that gets a 404

An outside script revokes a tenant, makes a new key of the same name, and required a 403 for its heir's namespace. A reused
name now has an empty space of its own, so it gets a 404.

Accepting either is **as strict about the promise,** which is that the key reaches none of the heir's rows. Any 200 still
fails, and so does any other status. But a 404 would also come if the rows were gone, which a 403 never relied on. So the
script should read the heir's row with the heir's key before the entries are removed. Better still, the new key should then
write a row under that name, and read back only its own.
`a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all` does both.
