# The cases that first showed the bugs, run together

Most of [the bugs](bugs/README.md) that were known at `2dae3d4` came with a case that showed them on real processes. Those cases are not in this repository: each bug's file names the test that stands for its case.
Each fix had been checked against its own case. This page records all the cases on one release build, and then variations of them.

They ran on one machine of 32 cores, with a load average of 100 to 250 from other work. Each had a network namespace of its own. Up to 70 ran at once, and those that need much CPU shared ten cores.
Where the lease could matter, a case ran both with the default and with `--lease 1s`.

## Results

| Build | Runs | Passed | Did not |
|---|--:|--:|---|
| `2ccaaba` | 198 | 192 | `plain_resend` twice; the case of every damage four times |
| `707c8d5` | 198 | 194 | `plain_resend` twice; the case of every damage once; `keyed_writes_after_a_stop` |
| `1c6e50c` | 197 | 192 | `plain_resend` twice; the case of every damage twice; `restored_types` |
| `69a4e38`, on all cores at a load of about 75 | 198 | 195 | `plain_resend` twice; `keyed_writes_after_a_stop` |
| `c0564387`, on all cores at a load of up to 141 | 198 | 196 | `plain_resend` twice |
| `37355e4f`, at a load of up to 293 | 198 | 192 | `plain_resend` twice; the case of every damage four times |

That covers every bug that has a case, in each of its forms, and the further cases for damaged seals, foreign heads, late and repeated requests, purged copies, flaky indexers and withdrawals.
`lost_roster`, `late_purge_after_a_storm` and `small_errors` have none. `entry_over_4_gib` passes because its write is refused.

- **[plain_resend](bugs/plain_resend.md)** must fail with the default settings, as its file explains.
- **[restored_types](bugs/restored_types.md)** had been broken again by a later fix. It was mended, and passes on a development build.
- **Every kind of damage to every object** opens 673 namespaces at once after a crash, and allows ten seconds. On `2ccaaba`, five such runs shared the ten cores with other cases, and four failed with 503s ("still opening", "cannot prove that it is fresh") and 429s.
  Two of those were run again with only each other and one more case, and passed. Opening such a set alone took 4 to 7 s, and 6 to 11 s of CPU, so the margin is small. On `707c8d5` one run of five failed: 58 repaired namespaces were still opening.
  On `1c6e50c` one failed with the same 503s. Another proved nothing: its node was evicted while the namespaces were being written, and a connection broke. Both passed when run again without the other cases. No run gave a wrong answer.
  On `c0564387` all five passed, with none of their 2,394 cases failed.
  On `37355e4f`, with nine times more work than cores, four of the five failed. The failures that were looked at were those same 503s, after a repair. All five passed on `59237c1a`, at a load of 84.
- **[keyed_writes_after_a_stop](bugs/keyed_writes_after_a_stop.md)** proved nothing on `707c8d5`, because some of its 4,000 writes a second failed before the stop. It does not say with which status.
  It was left out of the run on `1c6e50c`. A copy that prints such failures ran on a development build of that commit instead, and had none, but its slowest write took 18.8 s.
  On `69a4e38` it failed: the connections of 2 of 81,551 writes around the stop were closed unanswered. That was [small_port_fails_handover](bugs/small_port_fails_handover.md), which has since been fixed. On `c0564387` no write failed, and the slowest took 3.7 s.
- **Paging** holds on `c0564387`, but every search now makes the highest effort. The case took 468 s and 835 s of CPU, where it took 230 s and 374 s on `69a4e38`.
  The runner would have ended it after 460 s, so it was allowed 1,800 s beforehand. The case itself has no time limit, and was not changed.

On `2ccaaba`, fifteen runs of the searches for new bugs passed too: a lying store, reused caches, large copies, late requests in four more forms, changing leases, cut links, flipped replies, odd JSON, and random vector searches and large namespaces.
The random queries failed, because their model still has the old rules for conditions, scores and dropped words. They were run again with those rules mended, as below.

### At `70ebca48`

Someone who had written none of the code ran 113 cases on a release build, at a load of 150 to 380. Of those, 102 passed at once, and five more when they were run again with fewer neighbours.
`plain_resend` failed, as it must. The case of flipped replies failed in one run of two, which led to [a bug that earlier builds had too](bugs/misread_listing_rules_out_head.md).
Three runs of the case of every damage failed with 503s and 429s, and all their 1,486 damages passed when they were run in thirds. One of those runs also flagged answers as wrong: most had a failed baseline, one could not be confirmed, and none recurred.
On `a5ac34e6`, the run with killed owners passed whole: 493 damages and 180 controls.
The first version of the check from outside reported only the two decided changes of the protocol. Sixteen scripts were not run or not finished, among them those of paging, rotation, large backlogs, the older build and the fuzzing of queries, and nor were most variants with a lease.

## Variations

Each ran once, on `2ccaaba` unless it says otherwise.

| Variation | Outcome |
|---|---|
| 21 kinds of change, in four states of the namespace, each sent twice under a key or with retry counts in either order. The namespace was deleted or loaded again between the two. So were the nodes killed, stopped or left to release it | No call took effect twice. Found [resent_update_describes_the_present](bugs/resent_update_describes_the_present.md) |
| 24 odd keys and retry counts | An empty key, or a count that cannot be read as a number, counts as no header. The others stopped the duplicate |
| Ten shapes of abandoned write, such as chunked or followed by a megabyte, ended by a close or a reset, at an owner and at a router | None was applied |
| Ten more ways to spoil a key file | The removed key was refused each time. After a read that never returns, no key of the file works until a restart |
| 17 wrong replies to a PUT, for six kinds of object, on the first to third PUT | All 306 namespaces stayed whole |
| Six kinds of damage to a floor; every kind of damage beside three replicas | No wrong answer |
| Every kind of damage, with a second damaged object | Five of 333 cases went wrong. Each had a lost or old head beside a lost or damaged floor: see [missing_head](bugs/missing_head.md) and [wrong_head](bugs/wrong_head.md). After the fixes in `1c6e50c` three did, all with an old head, and no sound object was deleted. With a later epoch's log counted too, one is left: a lost change of `read_only`, which leaves no object to show it |
| Every kind of damage to what `2dae3d4` wrote, once each namespace has been opened | 11 of 366 went wrong: an entry or receipts of another namespace [are believed](bugs/older_objects_name_no_owner.md), since those of that build do not say whose they are |
| The same, before any is opened | 34 of 300, since there is no floor yet either |
| Eight extreme namespaces that `2dae3d4` wrote, on a node and an indexer of 1 GiB | Seven were read, branched, exported and deleted. One found [old_directories_fill_memory](bugs/old_directories_fill_memory.md) |
| Random queries against brute force, on namespaces that `2dae3d4` wrote | Of 4,354, one differed, in a highlight's marks. Three orders differed within rounding |
| The same on `1d58d14`, with no upgrade | Of 12,524, one differed in [a highlight's marks](bugs/highlight_marks_too_much.md), and one because a score stops at 1e300. Eleven multi-queries that rank by an attribute came in another order. In 8,770 more queries the parts of each such query were checked alone: their scores agreed to seven digits, or stopped at 1e300 |
| 2,950 random writes on `1c6e50c`, mostly three at once | All took effect in some order, but for a refusal that the model lacks. In an earlier run one such three fitted no order. That [seems to be a gap in the model too](suspicions.md#concurrent-writes) |
| 69 odd files for `freshet import` | Each was refused, or stored as documented |
| Eleven ways to remove a value, indexed or not and with a follower or not, and then a purge | No object and no cache file held it once the purge said that it was done |
| One node of three is refused one kind of object, twice, once writes waited for the floor | No write was lost, and service came back within 2 s of each end. If only the log, the floors or reads of pulses are refused, the node keeps its namespaces and their writes fail meanwhile. For the log, `2dae3d4` does the same |

## Neighbours of the cases, on `f357e41`

Each fix was read for another request, type or entry point that takes a different path. The first five rows ran on `69a4e38`, which has the same product code.

| Variation | Outcome |
|---|---|
| 7,243 random queries and 431 writes against brute force | No new difference. A write whose whole text is a stop word with `last_as_prefix` is [still refused](suspicions.md#concurrent-writes) |
| 20,058 more, and 2,598 writes, where indexes are left out: up to 24 text attributes, rare attributes, strings that share 1,500 bytes, and tokens of over 1 KiB | That refusal once, and [one score that stopped at 1e300](bugs/scores_stop_short.md). Orders that differed within rounding were let pass |
| 22 of those namespaces exported, imported, exported again and then queried | The files were the same |
| 6,000 random globs against another engine, and 6,000 regular expressions against `2dae3d4`, over odd characters | None differed |
| 5,000 token filters over odd Unicode, under 14 random analyses, in a tail, a segment, and a segment of `2dae3d4` | The three agreed, and every text found itself |
| 37,641 requests, most of them mangled, to this build and to `2dae3d4` | Four writes were newly refused, as documented. All 116 answers that differed came from requests with a score of an attribute or a phrase. Those that were read showed the corrections |
| 137 writes by a pattern over 72 MB that were not cached, a share of them partial, beside upserts, merges and changes of schema | Each hit every row that matched throughout, and none that had stopped matching |
| 257 listings of 2,445 odd names, two thirds of them deleted or never made, by keys with several prefixes | All were exact |
| 7,200 requests by four keys, over odd paths and every method, for another tenant's namespace and a read-only one | None was allowed that should not be |
| Twelve fusions against exact fractions | Found [fusion_rounding](bugs/fusion_rounding.md) |
| Other programs' files in the folders of `freshet dev` and the emulator | Found [data_folder_loses_files](bugs/data_folder_loses_files.md) |
| Six forms of delete by a key that is over its quota | Found [delete_refused_over_quota](bugs/delete_refused_over_quota.md) |
| [Old heads](bugs/later_entries_collected.md), [bursts of branches](bugs/bursts_of_copies.md), [long queries](bugs/overtime_misjudged.md) and [a write that turns deadly](bugs/innocent_resend_refused.md) | Found [copy_of_unopened_source](bugs/copy_of_unopened_source.md), and showed [old_head_gets_objects_collected](bugs/old_head_gets_objects_collected.md) on real processes |

The tools' readers, the key file and the rules for resends were read again, and not run again.

## Two damages at once, and followers

Someone who wrote none of the fixes for a store that goes wrong attacked them all. Until then, only heads, floors and the roster had met a second damage more than in passing, and few had met a follower.

- **Pairs**, in the simulation ([`pairs.rs`](../testing/simulation/tests/scenarios/damage/pairs.rs)). A namespace is pinned to three nodes with cache disks. Two of 55 damages follow: a head, a floor, a name, an entry, a seal, a segment, receipts, a checkpoint, the roster or its floor
  is lost, cut, flipped, old, another namespace's or another cluster's. The second may be only one wrong reply. Then the owner crashes or stops, or followers or all nodes restart. By chance, one follower hears no owner, memory holds nothing, or a tenth of the requests fail.
  Every follower is asked directly. A resend, a copy, two writes, the list call, `verify` and one of the repairs follow. About 8,000 runs were made before the fixes below, or amid them, 1,100 of those with a wrong reply. Every pair was drawn, but a fifth of the draws found no two such objects. After the fixes, 1,200 draws with a wrong reply passed, but the 15,400 were not all run. CI runs about sixty.
- **Wire**, on three real nodes of `9fc89dfd` with cache disks. Each of 266 pinned namespaces met one of 19 faults between node and store, and one of 14 second damages. Each node was then killed in turn. In five the fault found no request to strike.
- **Roster**, likewise, in 27 cases. **Stories** are staged in the simulation, with two followers.

| Bug | Second damage | Followers | Result |
|---|---|---|---|
| `lost_middle_entry` | Pairs; wire | Pairs; wire; stories | Found [probe_ends_too_soon](bugs/probe_ends_too_soon.md) |
| `missing_head` | Pairs; wire | Pairs; wire | Found [follower_of_a_lost_head](bugs/follower_of_a_lost_head.md) |
| `damaged_put` | Wire, for five kinds of object, and with the digest removed too | Wire | No wrong answer. A store that ignores digests keeps the damage, which gives a 500 |
| `misread_seal` | Pairs; wire | Pairs; wire | Found [misread_entry_rules_out_head](bugs/misread_entry_rules_out_head.md) |
| `wrong_head` | Pairs; wire | Pairs; wire | Wrong only beside a wrong floor, as was known. Found [foreign_floor_merged](bugs/foreign_floor_merged.md) |
| `replicated_roster` | Stories: floor or pulses lost, or every object replicated | Stories | Held |
| `endpoint_leads_to_copy` | Stories: a floor, the head or the pulses lost; an owner that slept | Stories | No write was lost. Found [stale_on_an_old_copy](bugs/stale_on_an_old_copy.md) |
| `old_roster` | Pairs; roster; stories | Pairs; roster; stories | Held, but for a frozen clock, as was known |
| `forged_200` | Wire, also with a reading back that fails or lies | Wire | Held |
| `spurious_404` | Pairs; wire | Pairs; wire | Held for heads. Found [probe_ends_too_soon](bugs/probe_ends_too_soon.md) for entries |
| `lost_last_entry` | Pairs | Pairs | Held, but for a wrong floor, as was known |
| `lost_roster` | Pairs; roster: its floor, the pulses, a head or a floor | Pairs; roster | Held |
| `verify_passes_damage` | Pairs; wire; roster | The same | Held |
| `other_receipts` | Pairs | Pairs | Held |
| `damaged_copy` | Pairs | Pairs, of the source | Held |
| `short_segment` | Pairs; wire | Pairs; wire | Held |
| `unlisted_head` | Pairs | Pairs | [Open](bugs/unlisted_head.md) if the floor is cut too. That was fixed since |
| `lost_receipts` | Pairs; wire | Pairs; wire | Held |
| `restored_types` | Wire | Wire | Found [typed_damage_is_an_outage](bugs/typed_damage_is_an_outage.md) |

On the wire, at a load average of over 100, six deletions had unknown outcomes and three other namespaces gave 503s. Those nine passed when they were run again with only one more.
