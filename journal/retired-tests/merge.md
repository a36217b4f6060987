# Tests that changed when the round's branches were merged

Each failed in a full run, and was changed by someone who had not written the code that it tests, but for the threads' test.
Another model then read the changes, and this page has its corrections.

| Test | Change | Why |
|---|---|---|
| The five of `membership/detection.rs` that use `evicts`, and `a_starved_machine_evicts_nobody` | Run without sponsors, where the roster's version must still be exact, and with three. Both now check that every other process keeps its incarnation | Changes of sponsors make versions too. They had run without sponsors. Seeds and time limits are the same |
| `only_the_owner_is_believed_to_lack_a_text_index` | Retired | It faked the reply of a follower older than the last release. A follower now leaves such a query to its owner, which another test checks |
| `the_example_shows_every_setting_of_a_node_with_a_valid_value` | Leaves out hidden flags | `--lease` is there only to give its error |
| `searches_that_pile_up_are_shared_with_a_helper_which_also_replies` | Five searches, not nine | [The threshold](../search-threads.md) was halved. It still checks both sides of it |
| `warm_queries_and_idle_namespaces_make_no_bucket_request` | **Looser:** 20 reads of the roster a second, and 60 for 300 queries, where it was 15 a second | That bound was for a lease of 10 s. The schedule alone now makes about 20 a second, and a run saw 16 in under one. Namespaces must still cost nothing, and `queries_add_no_reads_of_the_roster_on_4_64_or_256_nodes` bounds them on virtual time |
| `a_copy_stops_waiting_for_its_first_floor_in_an_outage`, `a_follower_shows_no_entry_that_only_the_floor_mentions` | **Left out of the run with no sponsors.** They run by default, unchanged | They had run under a lease or with sponsors, and fail without both. Each gets a 503 and no wrong answer: the copy after 43 s in place of 3.5, and the owner's read while its floor's replies are lost. Neither was traced. The first [breaks a promise](../bugs/copy_waits_through_outage.md) |
| The mark `freshet_follower_slow_probes_total` | No longer required of the seeds | Its branch went with the lease, and nothing counts it |

## Planted bugs

| Bug | Change | Why |
|---|---|---|
| `accept-before-stop` | Retired | It does no harm now. Under a lease, an old owner answered through its swap without asking, and only its stop ended that. Now each such answer needs the successor's word. Seed 9 used to catch it, and none of 400 did |
| `peers-roster-stops` | Retired, and **a gap** | It was planted in this round. In the merged code none of the 20 scenarios of absences and other stores fails with it. The guard, `hear_from_peer`, stays and has no test that fails without it |
| `apply-overtaken-attempt`, `resend-without-key`, `history-outlasts-purge` | Staged | Seeds 15, 1 and 40 once caught them, and none of the first 120 does now. An existing scenario fails with each. Why the seeds lost their grip was not found, and more seeds were not tried for long |
| `sequence-after-pause` | Staged | Seed 52 caught it, and now 656 is the first, since [fewer runs pause with a write](README.md). A new scenario pauses an owner at that moment |

## Found by the whole suite of scenarios

`a_cluster_that_is_replaced_without_evidence_waits_for_an_operator` failed in one seed: a write 24 ms after the operator's fence was told to fence.
It had joined an opening that read the roster earlier. A request that merely joined now asks again, as it does after "not found". The test is unchanged.

## Promises that were narrowed

W26 now spares a node that reached no peer, and W5 says that a 424 can hide an earlier success. [Testers](../testers-of-format-8.md) found both.
