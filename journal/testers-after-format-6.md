# Independent testers after `format-6`

Each tester had a built program, the promises and the known bugs, and wrote no fix. All ran on one busy machine. Their
finds have files in [bugs](bugs/README.md).

## Records checked against the promises

No run was repeated. *Older* and *newer* are the two checkers, of the promises before and since `format-6`.

| Build | Seed | Checker, profile | Proof | Result |
|---|---|---|---|---|
| `f7ab0146` | 610001 | newer, `churn` | | held |
| | 610002 | newer, `brief` | | BK1 and BK2 broken, probably by `backup_mixes_two_instants` |
| | 610003 | newer, `spread` | | broken by known resends. One purge was called done with old values left, which is unexplained |
| | 610011, 610012 | older | | held, but 16 harmless requests were given up as deadly |
| `2bb7306c` | 720001 | newer, `spread` | sponsors | held |
| | 720002 | newer, `churn` | lease | N15 broken: fits `as_of_misses_write_in_flight` |
| | 720003 | older, `tight` | sponsors | held, but for one `innocent_resend_refused` |
| | 720004, 720008 | the tester's own, of purges | sponsors, lease | held |
| | 720005 | newer, `followed`, with revocations and known resends | neither | broken by `revoked_key_forgets_resends`, `plain_resend` and `transport_copies_deletion` |
| | 720006 | newer, `churn`, with revocations | sponsors | held |
| | 720007 | older, `storm` | lease | held, but for eight `innocent_resend_refused` |
| | 720009 | newer, `spread`, ten times the purges | sponsors | W4 broken by `innocent_resend_refused` |
| | 720010 | newer, `churn`, six times the purges | neither | N16 broken: fits `stamp_goes_back` |

All 584 purges that ended in the later runs were clean. Nine had not ended after 200 s, each after a deletion. In 720001
and 720002, and probably 720005 and 720006, the checker did not know a new message of `restore`, which thinned the load.

## Attempts to break the fixes, at `2bb7306c`

| Tester of | Finds | What held |
|---|---|---|
| Clients | Eight. The worst, `sweep_deletes_rows_just_written`, came from [a fix](bugs/times_are_cut.md) | 5,556 writes and 1,650 paged scans through 30 faults, with no log to write to. An export and import killed 92 times. 20,824 queries in Unicode's forms. Revocations in eight layouts of a key file |
| Backups and undo | Six, of which two came from fixes and one got past a fix | Five random walks of undo, purges, holds and restores. 96 cases of lost entries. 51 verifications after killed and paused commands. 22 deadlines of purges |

Leads that nobody followed: a rival restore's orphans can lie outside the customer's key; two processes under
`--presume-dead-after` have a quorum of one; a long copy that ends between attempts may be billed nothing.

## Testers of `c9951314`

| Tester of | Finds | What held |
|---|---|---|
| Tenants, keys and erasure | Nine, of which three lose data | 120 kinds of damage to a head and its floor. 20 freezes of a router. Three fault runs, but for one refusal that was not traced. The old Java SDK was only imitated |
| The engine and imports | Seven, of which five are in `import` | About 80,000 answers against models, with 5 flags that the tester put down to rounding. 654 files. 233 namespaces moved through 24 kills |
| Records | Two, of which one came from a fix | Below |

| Seeds | Checker | Result |
|---|---|---|
| 910001, 910004, 910011 | newer | held |
| 910002, 910003 | newer, with known resends | failed: `upload_outlasts_receipts`, and refusals after a deletion under a revoked key |
| 910006, 910007; 910008 | older; newer | failed: `innocent_resend_refused` |
| 910009; 910005, 910010 | older; late copies | held |
| 910100, 910101, 910103, 910106, 910107, 910200-910202, 910208 | the tester's own, of all features on the same names | held |
| 910102, 910104, 910108, 910203 | the same | failed by the checker's own mistakes |
| 910105, twice | the same | failed: a purge took over five minutes. Not traced |
| 910204, 910205, 910207 | the same | failed: `refused_copy_revives_source` |
| 910206 | the same | failed: a resent copy got a 404 for a source that had been refilled. Not traced |

## Attempts to break the fixes after `c9951314`

| Tester of | Finds | What held |
|---|---|---|
| Imports, prefixes, erasure and refused copies | Eleven: seven came from fixes, and four were holes. Two were left, as their bugs' files say | About 80 ordinary files. Ordinary copies and holds |
| Resends, the floor and old heads | Seven: two came from the receipt of a 424, and five were holes. Two of those [are left](bugs/twin_refused_by_key_is_applied.md) | Two SDKs and plain clients, behind a proxy and through restarts. Five fault runs of the commit path. A full restart with 600 namespaces |
| Backups, purges and prefixes | Four, of which one lost data, and a fix that had not worked. One is as designed: `erase` spares a prefix that a guest once shared | Upgrades and rollbacks from real builds of `f7ab0146` and `e61725e3` (seeds 71, 72). 145 backups and 435 restores under faults |
| Digests, throttling and recovery | Three, of which [one](bugs/restarts_starve_purge.md) came from a fix | 16,000 resends over five minutes old. 20 pairs of wrong clocks. Copies of the bucket, but for a frozen clock under a lease |

The records were checked again after all but the last few fixes.

| Seeds | Checker | Result |
|---|---|---|
| 920001, 920003, 830002 | newer, with sponsors, revocations and known resends, and with a lease | held |
| 920002 | newer, with neither | failed: `slow_clock_refuses_past_as_of` |
| 810003, 830001 | newer | failed: `innocent_resend_refused`. The second also met a fault of the receipt of a 424, since mended |
| 810017 | newer, with known resends | failed: 13 refusals after a deletion under a revoked key, and a duplicate's 404 for a 400 |
| 920004-920006 | older, in all three modes | failed: `innocent_resend_refused`, nine times. In one, a pause may have counted as a death |

Leads that nobody followed: `verify --backup` fails on a backup of no namespaces; a duplicate fetch of a finished copy may
delay its source's purge by five minutes.

## Testers of `1bd9b7dc`, and of the fixes after it

| Tester of | Finds | What held |
|---|---|---|
| Keys, tenants and the audit log | 12 | The 29 scripts of the 25 reported bugs, each of which also got a new case |
| Backups and purges | 11, of which nine were gaps in a fix or came with one | The scripts of the 20 reported bugs, likewise |
| Records of requests | Four | 456 resends over five minutes old, and the runs below |
| The fixes to keys | Eight, of which four came from them | Bills of unindexed rows, holds under a revoked key, and connections |
| The fixes to backups and purges | Five, of which two came from them | 24 races of restores. Upgrades from `f7ab0146` and `e61725e3` (seeds 9101-9105), once pins and purges had keys. Without those, the script stuck at the documented 409 |
| The fixes to resends and pages | One, which came from them | Twins after a 424, and 600 random pages. No official SDK was used |

Nobody attacked what was mended after those, from `3a645bc3` on, and the records were not checked again after `1bd9b7dc`. [The checkers were adapted](changed-tests.md#since-1bd9b7dc).

| Seeds | Checker | Result |
|---|---|---|
| 930015, 930020; 930011, 930016 | older; newer, with known resends | held, though the older lets `innocent_resend_refused` pass |
| 930006-930008, 930013, 930017 | the tester's own, of strict serializability | held, likewise |
| 930001, 930003; 930014, 930018 | newer; the tester's own | failed: `verify_fails_on_empty_backup`; `applied_write_told_not_found`, `undelete_leaves_receipts_behind` |
| 930012, 930019 | | failed: `innocent_resend_refused` |
| 930004, 930005, 930009; 930002, 930010 | | failed by the checker's own mistakes; cut short |

Some thousands of fresh seeds of an optimised simulation of `1bd9b7dc` ran for an hour, until they were stopped. They found [repeated_schema_change_is_lost](bugs/repeated_schema_change_is_lost.md),
[unrecorded_opening_sets_aside](bugs/unrecorded_opening_sets_aside.md), and a fault of the harness.

Leads that nobody followed: 17 purges were unfinished after 200 s of faults; with a slow clock, an `as_of` 4 s ahead got a 400; a writer that inherits from a mere reader may get a departed writer's rows;
a backup that is killed between a rename and its sync may leave a file that the next run trusts.

## Testers of `80f4a816`, and of the fixes after it

| Tester of | Finds | What held |
|---|---|---|
| Records of requests | Two | No acknowledged write was lost, and no read was stale |
| The operator's tools | Six, of which one lost data | Buckets, exports and backups of earlier releases; rolling upgrades from `f7ab0146` and `e61725e3` under faults (seeds 801, 802); 85 killed backups |
| Clients and imports | Six | 9,000 queries against `f7ab0146`, and 11,800 calls of the Python SDKs. The TypeScript SDK was not used |
| The fixes to backups and purges | Four, of which two came from them | 24 schedules after an upgrade, and 44 restores of `f7ab0146` |
| The fixes to keys | Six, of which five came from them. The three fixes were undone | Namespaces that were deleted while falsely shut came back whole |
| The fixes to search and imports | Three | 23,700 queries of wide and sparse rows, and 844 imports |
| The second fixes to backups | Four, of which three came from them. Two fixes were undone | `include=deleted` after killed restores |
| The second fixes to keys and imports | Four, of which three came from them | 800 random histories of keys |

Nobody attacked what was mended after `0050471a`. Every round of testers found bugs in the fixes before it, above all in the handovers of prefixes and in `--keep` against an earlier build's archive.
Both guess at a past that was never stored, so each new rule has a counterpart that looks the same.

| Seeds | Build | Result |
|---|---|---|
| 940001, 940003, 940008, 940014, 940018, 940019 | `80f4a816` | held |
| 940002; 940013 | `80f4a816` | failed: `new_keys_refused_after_revoked_deletion`; the checker did not know that a name can be a vector only eight times |
| 950001-950003 | with the first fixes | held |
| 6,900 fresh seeds of the simulation | `80f4a816` | 1799528319400 failed, by [the oracle for copies](changed-tests.md#since-3a645bc3) |
| 5,000 fresh seeds | `0050471a` | held |

CI failed once on `80f4a816`, in `a_follower_answers_while_the_owner_is_paused_under_a_lease`. Pausing one node for up to 3 s during the setup gave the same failure in 7 of 160 runs, always if that was the preferred node:
the test took a stand-in for the owner, and the real owner for a follower. It now waits until the namespace is at home, and 128 runs that paused that node had no such failure. In 27 of them, the pause gave a write with no key its documented 503.
Any test of real processes can fail in that way if the machine stalls a node for half a second.

Leads that nobody followed: a link to a file in `m=14/` gets no `m`; under `--flatten`, a folder fills a null struct's field; a tenant that inherited with a read key may later write without `--inherits`;
`--keep` does not notice damaged segments of a carried namespace; one backup met the lock of a killed one.

## What the fixes cost the headline

`freshet bench headline` with default settings, alternately with `f7ab0146`, on 32 cores of an AMD EPYC whose host had other tenants. Times are in ms, and 20,000 queries a second were offered.
Each bug's file has its own cost.

| Run | Build | Answered/s | Queries missed | p50 | p99 | Hot writes' p99 | Hot writes missed | Node cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `f7ab0146` | 19,569 | 25,181 | 13.6 | missed | 1,196 | 0 | 21.0 |
| | `823f3720` | 19,549 | 27,732 | 8.8 | missed | 2,163 | 1 | 20.1 |
| 2 | `f7ab0146` | 19,545 | 26,515 | 12.2 | missed | 1,245 | 0 | 19.1 |
| | `823f3720` | 20,002 | 0 | 3.5 | 33 | 287 | 2 | 16.5 |
| 3 | `f7ab0146` | 20,002 | 46 | 5.3 | 139 | 893 | 0 | 17.7 |
| | `823f3720` | 19,655 | 20,985 | 4.0 | missed | 1,081 | 0 | 17.2 |
| 1 | `f7ab0146` | 16,737 | 196,678 | 31.0 | missed | 1,098 | 0 | 19.6 |
| | `16252e47` | 12,767 | 432,892 | 108 | missed | 1,393 | 1 | 15.3 |
| 2 | `f7ab0146` | 19,968 | 0 | 37.9 | 221 | 1,294 | 0 | 21.8 |
| | `16252e47` | 19,984 | 0 | 12.9 | 77 | 500 | 1 | 20.0 |
| 3 | `f7ab0146` | 20,000 | 0 | 9.5 | 64 | 381 | 0 | 19.5 |
| | `16252e47` | 20,017 | 0 | 7.3 | 51 | 336 | 2 | 18.8 |
| 1 | `f7ab0146` | 19,996 | 1,235 | 4.0 | 25.3 | 324 | 0 | 17.3 |
| | `e7ae37e8` | 19,999 | 0 | 4.2 | 34.3 | 606 | 0 | 18.0 |
| 2 | `f7ab0146` | 19,995 | 0 | 2.8 | 7.9 | 260 | 0 | 14.8 |
| | `e7ae37e8` | 20,014 | 0 | 2.9 | 9.3 | 582 | 2 | 16.0 |
| 3 | `f7ab0146` | 19,991 | 0 | 2.8 | 7.8 | 260 | 0 | 15.3 |
| | `e7ae37e8` | 20,020 | 0 | 2.8 | 7.8 | 590 | 1 | 15.5 |
| 1 | `f7ab0146` | 19,975 | 2,761 | 27.1 | 348 | 1,802 | 0 | 24.5 |
| | `b70533e6` | 20,005 | 0 | 8.3 | 104 | 1,245 | 0 | 22.0 |
| 2 | `f7ab0146` | 20,001 | 304 | 16.4 | 211 | 1,704 | 0 | 22.5 |
| | `b70533e6` | 20,013 | 0 | 15.4 | 116 | 967 | 0 | 23.7 |
| 3 | `f7ab0146` | 19,902 | 6,921 | 6.8 | 430 | 1,655 | 0 | 21.2 |
| | `b70533e6` | 19,927 | 3,992 | 8.8 | 128 | 1,294 | 0 | 21.9 |
| 1 | `f7ab0146` | 19,995 | 0 | 3.0 | 12.8 | 266 | 0 | 15.7 |
| | `3a645bc3` | 19,965 | 0 | 3.5 | 21.8 | 590 | 0 | 16.6 |
| 2 | `f7ab0146` | 20,010 | 0 | 2.8 | 7.6 | 262 | 0 | 14.8 |
| | `3a645bc3` | 19,999 | 0 | 2.9 | 9.1 | 582 | 0 | 15.7 |
| 3 | `f7ab0146` | 20,021 | 0 | 2.7 | 7.4 | 260 | 0 | 14.7 |
| | `3a645bc3` | 20,011 | 0 | 3.1 | 13.6 | 606 | 0 | 15.9 |
| 1 | `f7ab0146` | 20,011 | 0 | 3.0 | 10.8 | 274 | 0 | 15.4 |
| | `89c7be3e` | 20,013 | 0 | 2.8 | 7.5 | 590 | 0 | 14.6 |
| 2 | `f7ab0146` | 19,987 | 0 | 2.7 | 7.1 | 260 | 0 | 14.1 |
| | `89c7be3e` | 20,016 | 0 | 2.7 | 7.3 | 582 | 0 | 14.2 |
| 3 | `f7ab0146` | 20,024 | 0 | 2.6 | 6.9 | 258 | 0 | 14.0 |
| | `89c7be3e` | 19,973 | 0 | 2.6 | 7.2 | 582 | 0 | 13.9 |

`89c7be3e` had a quiet host, and so had the last two runs of `f7ab0146` beside it, whose p99 was 3-5% lower.
`3a645bc3` was slower in all three pairs, and took about 7% more cores. It also waited longer for the host in each.
Of the earlier runs, only its second pair and the last two with `e7ae37e8` had a quiet host. In the others, noise decides the queries.
`e7ae37e8` is the first whose writes [wait for the floor](bugs/lost_last_entry.md), which doubles their time: the median went from 223 ms to 446.
The missed writes were the benchmark's own repeats with neither a key nor a count, which get a 409. It now sends a count.
