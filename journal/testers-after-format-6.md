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

Leads that nobody followed: `23:59:60Z` counts as before `23:59:59.5`; an SDK may send `Eq NaN` as null in a delete; a write
ignores its query string; `erase --prefix acme-` takes `acme-labs-`; a restore into a cluster without `format-7`.

## Attempts to break the later fixes

| Tester of | Finds | What held |
|---|---|---|
| Access, memory and values | Seven: one came from a fix, and six were holes in fixes | 600 groups' means. 500 writes with finer times. 32 backups through 18 faults. Five kinds of late vector. Six ways to give an admin key |
| Resends and copies, at `0b10399b` | Eight: six came from fixes. One [fix was undone](bugs/runtime_copies_a_write.md) | 45 ways to disturb a copy's source. 46 holds as of a time, through two failovers. Plain repeats after a release and a kill |

The newer checker passed no run at `0b10399b`, and was not run on later code.

| Seed | Profile | Result |
|---|---|---|
| 730001, 730002 | | void, since the checker did not set `FRESHET_ADMIN_KEY` |
| 730003 | `churn`, with revocations and known resends | cut short. B6 held. `upload_outlasts_receipts` and `transport_copies_deletion` showed. BK1, BK6 and BK10 failed: `restore --at` seems to have used an older backup once `--keep` had removed the wanted one |
| 730004 | `followed`, with revocations | nothing was lost. 266 keyed changes with no count were refused after a deletion under a revoked key |

Both also failed K25, X4 and X8, and 730003 failed X6, N11 and W8. The samples that were read fit two intended changes: a fetch has its call's request id, and a prefix leaves holds out.

## Testers of `046e20e0`

| Tester of | Finds | What held |
|---|---|---|
| Upgrades and tools | Eight, of which three came from fixes | Five upgrades, rollbacks and upgrades from real builds of `f7ab0146` and `e61725e3`, under kills, with 31,572 requests. Three runs before those stuck on the new 409 for repeats with no key. 20 kinds of old namespace through backup, restore and a move |
| The core | Six, none a loss or a wrong answer. Three came from fixes | 182 faults, with 14,621 writes and 88,635 reads checked. 1,701 answers against a model. 16 rollbacks. Its one run of the newer checker, seed 7105, failed K25, and X4 and X8 for holds |
| Records | Two wrong answers | Below |

| Seeds | Checker | Result |
|---|---|---|
| 810006, 810007, 810014, 810018-810020 | newer | held |
| 810001, 810002, 810005, 810013 | newer | failed: `innocent_resend_refused` |
| 810003, 810017 | newer, with known resends | failed: `transport_copies_deletion` in both, `upload_outlasts_receipts` in the first, and an announced 503 in the second |
| 810010 | older | held |
| 810004 | older | failed on the announced 409 |
| 810011, 810012 | older | failed: `innocent_resend_refused`, which it no longer excuses |
| 810008, 810009, 810015, 810016 | the tester's own, of late copies | The first failed by the checker's own mistake. The rest held |

## Attempts to break the fixes after `046e20e0`

| Tester of | Finds | What held |
|---|---|---|
| Deferrals, keys and the audit log | Eight: five came from the fix of `runtime_copies_a_write`, and three were holes in fixes | 11,000 calls of three SDKs through a rolling upgrade. 8,800 conditional changes under faults. 30 deletions' records through a kill with no log |
| Answers, imports and backups | Six: three came from fixes, and three were holes | 1,200 vectors' pages, spread and with mixed builds. 969 queries with highlights. Four kinds of drill |
| Digests, gaps and overloads | Six: four came from fixes, one was a hole, and one [fix did not work](bugs/throttled_tenant_stalls_others.md) | 84 kinds of late resend, most of them in six kinds of cluster |
| Later resends, erasure and imports | Five: four came from fixes, and one was a hole. One [fix was undone](bugs/split_gives_ids_two_types.md) | The Python SDK and plain clients through nginx and six restarts. Nine forms of encrypted copy. Backups with a clock that was a day off |

The records were checked again after all but the last few fixes, with checkers that a reviewer had made stricter.

| Seeds | Checker | Result |
|---|---|---|
| 820002, 820006 | newer, without sponsors and with a lease | held |
| 820001 | newer, with sponsors and known resends | failed: `upload_outlasts_receipts`, for a key with no count |
| 820009 | newer, with late counted resends | failed: 66 refusals in the five minutes after deletions under a revoked key. All 44 late resends changed nothing |
| 820003, 820007 | older, with sponsors and with a lease | held |
| 820005 | older, with neither | failed: `innocent_resend_refused`, four times |
| 820004, 820008 | late copies | held |

One find was left as it is. `format-7` has gained optional fields since `046e20e0`, which is no release, and a node of that
build gives a 503 for a namespace that has them.

Leads that nobody followed: an overflow under `Saturate` or `Decay` gives tied scores; `VectorDist` across namespaces takes
another vector's metric; `verify` misses lost digests; a rival restore's orphans can lie outside the customer's key;
`erase` counts a 429 as an attempt; two processes under `--presume-dead-after` have a quorum of one; a backup
with a fast clock may prune under a running restore; a long copy that ends between attempts may be billed nothing.

## What the fixes cost the headline

`freshet bench headline` with default settings, in alternating runs on 32 cores of an AMD EPYC whose host had other tenants. Times are in ms, and 20,000 queries a second were offered.
`823f3720` has most of the fixes, but not the later ones to sponsors, the floor, overloads and expired receipts. Each bug's file has its own cost.

| Run | Build | Answered/s | Queries missed | p50 | p99 | Hot writes' p99 | Hot writes missed | Node cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `f7ab0146` | 19,569 | 25,181 | 13.6 | missed | 1,196 | 0 | 21.0 |
| | `823f3720` | 19,549 | 27,732 | 8.8 | missed | 2,163 | 1 | 20.1 |
| 2 | `f7ab0146` | 19,545 | 26,515 | 12.2 | missed | 1,245 | 0 | 19.1 |
| | `823f3720` | 20,002 | 0 | 3.5 | 33 | 287 | 2 | 16.5 |
| 3 | `f7ab0146` | 20,002 | 46 | 5.3 | 139 | 893 | 0 | 17.7 |
| | `823f3720` | 19,655 | 20,985 | 4.0 | missed | 1,081 | 0 | 17.2 |

The noise is larger than any difference in queries. Why the newer build missed three writes is not known.

`16252e47` has all but the last few fixes, and was timed in the same way.

| Run | Build | Answered/s | Queries missed | p50 | p99 | Hot writes' p99 | Hot writes missed | Node cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `f7ab0146` | 16,737 | 196,678 | 31.0 | missed | 1,098 | 0 | 19.6 |
| | `16252e47` | 12,767 | 432,892 | 108 | missed | 1,393 | 1 | 15.3 |
| 2 | `f7ab0146` | 19,968 | 0 | 37.9 | 221 | 1,294 | 0 | 21.8 |
| | `16252e47` | 19,984 | 0 | 12.9 | 77 | 500 | 1 | 20.0 |
| 3 | `f7ab0146` | 20,000 | 0 | 9.5 | 64 | 381 | 0 | 19.5 |
| | `16252e47` | 20,017 | 0 | 7.3 | 51 | 336 | 2 | 18.8 |

In each run the cores waited 279 to 854 s in all for the host, so noise again decides the queries. But only the newer builds
miss writes, one or two of 240,000. The benchmark's first attempts had neither a key nor a count, so deleting one id twice could get
the new 409. They now have a count. On a namespace of 300 rows, that took the misses from 49 in 12,000 to none.
