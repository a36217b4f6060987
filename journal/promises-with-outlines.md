# The promises, checked from outside after outlines and relays

A model that wrote none of the code recorded what clients sent and got back while real processes failed under load, and
judged each record against [the list](../testing/promises.md). **No run lost an acknowledged write, gave a wrong or stale
answer, or let a key past its namespaces.** Two runs failed on a refused deletion, which the last build no longer refuses.

| What changed | What is promised | Tried |
|---|---|---|
| [Outlines](outlines.md) of entries under a customer's key | A namespace can be deleted under a revoked key. Its name then takes new idempotency keys, and old ones change nothing: CK7, L4, W5, B4 | Yes: 1,880 such deletions in the four runs of *revoked* that held. The mixed runs had one that succeeded, and find 1 |
| [Followers pass large entries on](relays.md) | They are as fresh as the owner, which sends each entry twice: B3, B10, W8, F1, F32 | Yes. In calm, the owner sent two fifths of the bytes for five followers. What a lost relay costs was not timed |
| After a takeover the floor hears later where the log ended | Nothing is lost, and nothing sound is called damaged: B2, S20, T2 | Takeovers, but with no object of a log damaged |
| Fewer copies of requests under a throttle | Right answers, and whole service within 20 s: B23, L50 | B23 only, in 12 throttles |
| Copies of a source that is deleted, undeleted and deleted again | A copy is of one instant, and a resend without a key takes in what was written since: N2, N23 | Yes: 94 copies succeeded across two or more deletions |

The list at first had no promise for relays, outlines, or a deferred body whose holders are paused. Those have been added.

## Finds

**1. A deletion that was the first to meet a revocation got a 424 (CK7).** In a mixed run, five writes that asked for their ids were
acknowledged a second before the revocation. The deletion came three seconds after it, and its 424 stood for the 220 s that the client kept
asking. Another tester had [just found this too](bugs/deletion_meets_revocation_first.md). A run that aims at it failed
for 78 of 216 names before the fix, and for none of 202 after it.

**2. A restore called an expired catalog damaged.** `backup --keep` was removing catalogs meanwhile. The restore was rightly refused,
since its own backup had expired. The message has been changed, which was not checked.

**3. Purges are still slow under faults.** Of 64 on request, 21 were not done in 200 s, which the judge allows. That was not traced.

## The runs

*First*, *second* and *last* are debug builds. By the times at which they were built, they are of `9a722e5f`, `c82aca95` and `902703e9`.
Four runs at a time shared eight cores with compilers, at a machine's load of 20-140. No seed was run twice. The bucket took 100-200 ms.

| Checker | Build | Seed | Settings | Outcome |
|---|---|--:|---|---|
| check, mixed | first | 780234, 79096, 76286, 898577 | | **Void.** `nft` was not installed, so no process started |
| check | first | 451994 | default | 36 faults. All 58 promises that were tried hold |
| check | first | 783765 | tight, `--sponsors 0` | 36 faults. All 58 hold |
| check | second | 430811 | tight | 37 faults. All 58 hold |
| check | second | 741921 | default, `--sponsors 0` | 34 faults. All 57 hold |
| check | last | 976348 | tight | 39 faults. All 58 hold |
| mixed | first | 6648 | spread | 28 faults. All 143 hold. Find 2 |
| mixed | first | 240055 | followed, `--sponsors 0` | 31 faults. All 143 hold |
| mixed | second | 479375 | followed | 28 faults. **Failed** W4 three times, since the model let any `float` be declared `int`. With the manual's rule, the same record holds all 142 |
| mixed | second | 437171 | spread, `--sponsors 0` | 32 faults. All 144 hold |
| mixed | second | 180823 | churn | 34 faults. The judge **crashed,** since it was corrected during the run. Judged again, all 144 hold |
| mixed | second | 613498 | spread | 31 faults. **Failed** L4, N1 and W26, all by find 1. 140 hold |
| mixed | last | 489497 | followed | 29 faults. All 140 hold |
| relays | second | 215117 | | 35 faults. All hold |
| relays | second | 554440 | `--sponsors 0`, throttles | 28 faults. All hold. The slowest write took 25 s with its resends |
| relays | second | 914795 | throttles | 27 faults. All hold |
| relays | last | 956822 | `--sponsors 0` | 24 faults. All hold |
| revoked | second | 321212 | | 22 faults. All hold for 599 names |
| revoked | second | 811954 | `--sponsors 0` | 24 faults. All hold for 551 |
| revoked | last | 616548 | half of the names ask for ids | 23 faults. All hold for 528 |
| revoked | second | 835009 | likewise, and no write begins after the revocation | 7 faults. **Failed** CK7 for 78 of 216, by find 1. It was run beside the next, to show that that could fail |
| revoked | last | 509612 | the same | 6 faults. All hold for 202 |

*Relays* is a new checker. Six nodes hold a namespace that is pinned to six replicas. Four clients write batches of about 100 KB, and query every
node after each acknowledgment. Owners and followers are killed, paused, frozen and cut off, and followers are cut from one another. A throttle is
40 or 100 requests a second for 10 s. Each answer must be one whole version, no older than any that was acknowledged or shown. Its runs had 4,435
acknowledged writes and 47,841 answers. Beside them, three clients copy a source that is written, deleted and undeleted without a rest.

*Revoked* is new too. Every 6-12 s a key is revoked while 24 namespaces are written under it. Each is deleted, made anew, and sent its old calls.
Those must change nothing and get their first answer, or "outcome unknown" if that listed ids. No name met the manual's exception for a node that has just died.

## After the last fixes

Another model that wrote none of the code ran both checkers on a debug build of `5f3f0bf1`, the four side by side on eight cores, at a machine's load of about 40.
The seeds were drawn at random, and no run failed or was void. Faults lasted 280 s in *check* and 260 s in *mixed*, where the defaults are 420 and 300.
*Check* ran unchanged at a pace of 0.4, with `--reads-in-outages` only where it had sponsors. *Mixed* was adapted as below.

| Checker | Seed | Settings | Outcome |
|---|--:|---|---|
| check | 947327 | default | 29 faults. All 55 promises that were tried hold. 533 reads were answered in outages of the bucket |
| check | 803282 | default, `--sponsors 0` | 23 faults. All 56 hold |
| mixed | 128997 | spread | 28 faults. All 144 hold. Two of ten purges were not done in time, as in find 3 |
| mixed | 121974 | followed, `--sponsors 0` | 26 faults. All 140 hold |

Runs this short do not deal every kind of fault. The first had no frozen clock, and the second no long outage of the bucket. The third had a freeze and then killed the bucket,
but nothing shows that any run reached [the last fix](bugs/old_freeze_shows_in_an_outage.md). *Check* tried no deadline of a purge (D1, D3, D4). *Relays* and *revoked* were not run again.

## How the checkers were adapted

Only the rule for `int` has been [reviewed](changed-tests.md), and not the other changes or the new checkers. No limit or timing was changed, and *check* ran unchanged, with `--reads-in-outages` at a pace of 0.4.

- The mixed checker was adapted [as before](promises-with-loads.md#how-the-checkers-were-adapted): for the lease, shared keys, 424s, fetches, restores,
  the widening of an `int`, and its unknown tokenizer. Only an idempotency key is replaced after a 424, so the deferred deletion of find 1 was never made anew.
- Its model now takes the declaration `int` only for a `float` that has widened. All three refusals of seed 479375 were of one that never was an `int`.
  The three other records that existed then were judged again, and still hold.
- In its two runs on the first build, it still retried restores that could not succeed, which idled seven writers for three to four minutes each.

**The verdicts can fail.** With doctored records, the judge of *relays* caught 9 of 9 lies. That of *revoked* failed on a real bug. The others were not given lies this time.

## What was not shown

- **No commit after `5f3f0bf1` was checked,** and none after `902703e9` with *relays* or *revoked*.
- Times of recovery (L50), and how many requests a throttled bucket gets.
- Relays on full links, or with more than five followers.
- Bulk loads, polls, following backups, tokens and `among`.
- Deferred batches, the real SDKs, TLS and upgrades.
