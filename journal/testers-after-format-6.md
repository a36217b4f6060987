# Independent testers after `format-6`

Each tester had a built program, the promises and the known bugs, and wrote no fix. All ran on one busy machine. Their
finds have files in [bugs](bugs/README.md), or [reports](reported-bugs.md).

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
