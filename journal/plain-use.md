# Plain use, checked from outside

[One rule for resends](one-rule-for-resends.md), [exact pages](exact-pages.md), [tenants' ids](tenant-ids.md),
[usage at the commit](usage-at-the-commit.md) and [leases on keys](key-leases.md) were each built against a script that showed a bug.
They were checked again together, on an unoptimised build of `02939273` with [outlines](outlines.md), on three cores of a busy machine.

## The scripts

Each ran once, unchanged. All but the last two exited with 0.

| What | Result |
|---|---|
| 15 ordinary stories, by five clients, directly and through nginx | All pass |
| 960 SDK calls and 960 keyed ones, on a link that loses or delays 12% | No error and no wrong read. With no header, 10 wrong reads, since that relay hides hang-ups |
| 500 walks of five pages by cursor, and 500 by offset across indexing | No row lost or repeated |
| A node killed under SDK writes, six times | None of 5,535 calls failed |
| A proxy's resend, a twin after a 424, a used key after a deletion, a job run again after 340 s, a replayed version, a reused name, usage and bills, a wrong clock | All hold |
| A held attempt with no header | It undoes a write if its hang-up never comes, or has not reached nginx: 20 of 20. Otherwise 0 of 25 |
| A departed tenant's name gets a new key | It gets a 404 for its heir's namespace, and the script wants a 403 |

**That 403 contradicts tenants' ids.** By then the key file has no entry at all, so the new key is a new tenant's, and the name lies within its own prefix.
To refuse it, a node would have to remember other tenants' prefixes. It would then tell one tenant of another's names, and stop two from both using `firm.`.
A stricter copy of the script holds. The newcomer gets the answer that an unused name gives, and an empty listing. It writes and deletes a namespace of that name, and the heir's rows are as they were.

`inherits` cannot go either, though no tenant with an id uses it. It is in the checksum of existing entries, and it is all that lets such an heir past the
[note of a departed customer](tenant-ids.md#what-could-not-be-deleted).

## The main job through the SDK

[`through_sdk.py`](../benchmarks/through_sdk.py) loaded 70,000 real passages of 384 dimensions into four namespaces, and then wrote and searched for a minute with the Python SDK 3.5.1.
Three nodes, an indexer, the bucket at 100-200 ms and the client shared the three cores, at a machine's load of about 65. So the times say little, and they include the SDK's.

| Build | Writes: p50; p99, ms | Queries: p50; p99, ms | Recall | Wrong answers or errors |
|---|---|---|--:|--:|
| Unoptimised, with outlines | 1,752: 231; 398 | 11,631: 10; 85 | 0.9995 | 0 |
| The same | 1,747: 237; 489 | 11,467: 12; 97 | 0.9996 | 0 |
| A release build of `02939273` | 1,717: 247; 474 | 10,930: 19; 125 | 0.9997 | 0 |

The judge can fail. It caught all 300 doctored answers: a stale row, a dropped one of two kinds, a repeat, a wrong order and a wrong filter.

## The tests without their fixes

[As before](tests-without-their-fixes.md), a throwaway patch put a switch in each fix. Each test passed with no switch off.

| What was switched off | Test | Result |
|---|---|---|
| Deferral | `a_write_takes_effect_once_whichever_of_its_requests_a_proxy_or_a_runtime_sends_again` | Fails |
| A body's second holder | `the_loss_of_any_one_node_fails_no_call` | Fails |
| The backlog's check before a 202 | `a_full_backlog_refuses_a_write_before_its_202_at_every_node` | Fails |
| Applying a repeat with no header | `a_late_attempt_with_neither_header_is_dropped_and_a_live_clients_repeat_is_applied` | Fails |
| An older SDK's counts | `a_resend_does_not_undo_what_followed_its_applied_attempt` | Fails |
| Refusing keys in a gap | `after_a_deletion_that_could_read_no_receipts_no_clients_key_is_served_but_other_calls_are` | Fails |
| The receipt of a key's 424 | `the_twin_of_an_attempt_that_got_a_424_undoes_nothing_now_or_after_its_receipt_has_expired` | Fails |
| Answers in digests | `a_key_gets_its_first_answer_for_a_day_whatever_its_count` | Fails |
| Taking `after` or `offset` for a page | `any_mention_of_after_or_offset_makes_a_page_and_otherwise_the_target_decides` | Fails |
| A page's six deviations | The eight in `divided.rs` | Three fail |
| A random id; a revoked name standing for nobody | `a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all` | Fails without either |
| Charging at the commit | `usage_counts_the_bytes_of_a_write_whose_resend_alone_is_answered` | Fails |
| Each row's size | `a_large_row_that_is_deleted_is_not_billed` | Fails |
| The end of a lease | `rows_are_not_served_after_a_minute_if_their_reads_hang` | Fails |
| Telling a failed read from a refusal | `rows_are_not_served_after_a_minute_if_their_reads_fail` | Fails, with a 424. With the switch in a lease's reads alone it passes, and three tests of deletion fail |
| | `heavy_throttling_of_its_segments_gets_no_request_a_424` | **Passes** with either switch |
| Taking a time in microseconds | `a_time_in_a_write_is_cut_as_it_is_in_a_row` | Fails |
| Refusing an offset of a day | `a_value_that_does_not_fit_its_type_is_refused` | Fails |
| Naming what could not be ranked | `the_namespaces_that_could_not_be_ranked_are_named` | Fails |
| Hurrying misdated reminders | `reminders_that_a_wrong_clock_has_dated_hold_up_no_purge` | **Passes**, also with 2,600 names for its 900 |

That scenario [did fail before its fix](bugs/reminders_delay_purge.md), and why it no longer needs it was not traced. On real processes the fix still shortens the purge, from 78 s to 18 behind
300 names and from 91 s to 79 behind 900, in one run each. The deadline is 172 s.
