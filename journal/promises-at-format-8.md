# The promises, checked from outside after the change to sponsors and resends

Someone who wrote none of the code recorded what clients sent and got back while real processes failed under load, and
judged each record against [the list](../testing/promises.md). **No run under faults lost an acknowledged write, gave a
wrong or stale answer, or let a key past its namespaces.** Two promises were found to be false as written, and both have since been narrowed.

## Finds

**1. A 424 can hide a key's earlier 200 (W5, B4).** A keyed upsert is applied, and its reply is lost. Its row is deleted,
and the customer's key is revoked for a moment. The resend gets a 424, which the manual called the key's first and final
answer, advising a new key. The new key applies the write again, and the deleted row is back. The old key gets its 200
once the namespace can be read. A script showed this in 3 of 3 runs, at `ef5eaf36` and `eead5da0`. No node need fail.
The safe course is to send the same key again once the namespace answers, and to take a new one only after a further 424.

**2. Trouble with one node can fail a deferred call (W26).** A node whose peers take no second copy of a body still
answers 202. If it then ends or is evicted, the fetch gets the final 503 "its body is gone". Of 1,258 deferred batches,
11 got that, and none of them was applied. Six came with the loss of every process, as the manual says. The others came
with one node's stop behind a partition, its isolation, its pause of 4 s, a split, and a cut of all links between nodes.
By reading, `find_spare` gives up without an error. That fits the three whose 202 came after a second or more from a node that was cut
off. The pause and the split were not traced further.

## The runs

Every build was at `opt-level` 1. The runs had eight of 32 cores, two to four at a time, beside compilers. *Load* is the
whole machine's at a run's start and end. It reached 213. No seed was run twice. Faults are drawn from about 40 kinds:
kills, pauses, stopped clocks, partitions, lost or damaged disks, and a slow, flaky or absent bucket. Each run of the
mixed checker also revokes a customer's key for 12 s and for 66 s. Nodes had their default sponsors unless it says otherwise.

| Checker | Commit | Seed | Settings | Faults | Load | Outcome |
|---|---|--:|---|--:|--:|---|
| check | `ef5eaf36` | 607224 | tight | 45 | 44, 75 | **Failed** on the old rule for fusion. Judged again, all 59 promises that were tried hold |
| check | `eead5da0` | 167308 | tight, `--sponsors 0` | 39 | 81, 40 | **Failed** likewise. Judged again, all 59 hold |
| check | `eead5da0` | 704283 | tight | 40 | 57, 25 | All 59 hold |
| check | `eead5da0` | 489643 | storm | 74 | 32, 98 | All 54 hold |
| check | `eead5da0` | 197280 | default, 300 s | 25 | 29, 113 | All 57 hold |
| mixed | `ef5eaf36` | 758552 | spread, known resends | 26 | 44, 100 | **Cut short** before its final audit, by the checker's retries of restores. 133 hold. B6 fails on the withdrawn plain repeat |
| mixed | `ef5eaf36` | 840558 | churn, half of the batches deferred | 25 | 46, 81 | **Failed,** since the judge did not unwrap fetches. Judged again, 143 hold, and three calls lost their bodies (L4) |
| mixed | `ef5eaf36` | 722483 | followed, half deferred | 30 | 101, 51 | **Failed:** six calls lost their bodies. 141 hold |
| mixed | `eead5da0` | 994327 | spread, known resends, 430 s | 41 | 57, 22 | 141 hold. B6 **fails** on the withdrawn plain repeat |
| mixed | `eead5da0` | 167898 | churn, half deferred; a throttling bucket, kills, freezes, splits | 23 | 57, 36 | All 143 hold |
| mixed | `eead5da0` | 633506 | brief, `--sponsors 0`, 30% deferred | 28 | 30, 77 | **Failed:** two calls lost their bodies. 139 hold |
| check | `b06959ea` | 150227 | default, 300 s; after the last fixes, and run by their author | 31 | 38, 43 | All 56 hold |
| mixed | `b06959ea` | 166299 | churn, half deferred; likewise | 29 | 38, 59 | **Failed:** one call lost its body when every process was killed (L4). 141 hold |

The first two judgments included six answers that looked stale, and 90 that seemed to go back. All went when the rule for
ties was corrected: a fused answer that fitted no allowed state had matched another by chance.

The stress test ran once, unchanged, at `eead5da0` and a load of 81 to 69. Each second it sent 400 queries and 200 writes,
and the bucket served at most twice its usual 361 requests. It passed, with none wrong of 112,385 answers and 228,000 rows.

| Trigger | Whole again at `78f40ed8` | Now | Queries out; bad, s | Queries that failed |
|---|---|--:|--:|--:|
| One node is killed | not in 90 s | 3 s | 0; 9 | 13 of 14,399 |
| SlowDown above half of the usual rate, for 10 s | not in 90 s | 16 s | 0; 16 | 0 |
| The same, but requests queue | not in 90 s | 1 s | 4; 9 | 0 |

## How the checkers were adapted

Nobody else has reviewed these changes. No limit or timing was changed.

| Change | Why |
|---|---|
| Rows that tie share a rank in the model of fusion | Those builds did so. The change was taken back afterwards, and so was this one |
| The mixed checker passes no `--lease`, and `--sponsors` only on request | The lease is gone, and it used to default to no sponsors |
| Its own two keys are made with `--shared` | A new name is now a tenant. The trespassers' keys are such tenants, in both checkers |
| After a 424 it resends the key until the namespace answers, and takes a new key only after a further 424. The old one may follow as a late duplicate | A 424 is final for its key. This is more careful than the manual was: see find 1 |
| If a name refuses every key, it calls as a current SDK does | The changelog says so. No run reached this |
| The judge takes a fetch's answer out of its operation | Only deletions used to be deferred |
| A restore of a name that the backup lacks is not retried, and one with a needless `--rekey` is retried without | Both refusals date from before `78f40ed8`. Up to 40 retries idled some writers in the first three runs |
| New options: a share of batches is deferred, and the bucket limits its rate beside another fault | They try the new mechanisms |

The story of a live client's plain repeat was left in. It now fails, as B6 and W28 say that it must.

**The verdicts can still fail.** With doctored records, the first judge caught 63 of 63 lies, and had no material for
three. The second caught 34 of 35. It missed old values after a purge, as it has before.

## What was not shown

- **No commit after `eead5da0` was checked in these runs.**
- The recorded load used the shared space, so tenants with ids were tried only as trespassers.
- A lone process, upgrades, the long partitions and the real SDKs were not run.
- Seven purges on request were not done within 200 s, while faults went on. The judge allows that. The one that was
  traced ended 58 s after the last fault.
