# The promises, checked from outside after bulk loads and polls

A model that wrote none of the code recorded what clients sent and got back while real processes failed under load, and
judged each record against [the list](../testing/promises.md). **No run lost an acknowledged write, gave a wrong or stale
answer, or let a key past its namespaces.** Two runs failed on a documented refusal.

| What changed | What is promised | Tried |
|---|---|---|
| Openings claim a remembered head, and nodes list the bucket after a start | Nothing is lost or stale, and an opening takes two round trips: B2, B3, B18, F6, F23, W33 | The answers, but not the round trips |
| Followers search before their proof | They are as fresh as the owner: B3, B10, B14, W8, F1 | Yes |
| Replicas follow offered work, and slow nodes withdraw | F30, F31 | No |
| Folds with gaps, and second attempts | No row is doubled, missed or revived, and writes go on: B11, B12, L70 | B11 and B12, with killed and paused indexers |
| Bulk loads | All rows or none, and no write is lost to one: T50-T53 | T50, T51, and the loss of an owner in T52 |
| `$written_at`, `changed_since` and `backup --follow` | A poll misses nothing, and a backup has every write before its time: WN1-WN3 | Yes, for upserts, patches and loads |
| Standbys of spread segments | The answers stay the same: F20, F21 | Lightly: one run counted 759 fallbacks and 17 calls to standbys |
| The throttle | Right answers, and whole service within 20 s: B23, L50 | B23 only |

## Finds

**1. A deletion that meets a revoked key makes its name refuse idempotency keys (L4).** In each of two runs, one name was
deleted just as its customer's key was revoked, once for only 12 s. Keyed changes to it then got a final 503 for the rest of the run,
436 in all. That went on after the key came back, and for a new namespace under another key. None was applied.
The manual said that this lasts for a day. The checker does not allow it, and was not changed. [Outlines](outlines.md) have since ended it.

**2. `changed_since` is slow after the loss of a node.** With 87 namespaces at most, a poll of one page took 1.5-4 s at first. After
the loss of every node, each page took 5-8 s, so a poll in pages of 30 took 20-50 s. By reading, each page reads the notes,
lists the markers and reads the notes again. The manual promises no time. [Later pages now take fewer listings](whats-new.md#after-a-lost-node).

**3. A following backup can fail on a sound namespace.** Three times it said `NOT BACKED UP` of a busy one, with `the object is
missing` for a log entry. The nodes had `--grace 2s`, so it probably raced collection. Later backups had those namespaces.
Under faults, its lag was 12-97 s. [The false report was fixed](bugs/following_reports_a_race.md).

**4. Purges are slow under faults.** Of 66 on request, 21 were not done in 200 s, which the judge allows. Two were still
running about 90 s after the last fault. That was not traced. In the last three mixed runs, none was left at the end.

## The runs

*Old* is a debug build of `46acadc5`, and *new* one of `b5b110d2`. Up to six runs at a time shared eight cores with
compilers, at a machine's load of 25-180. No seed was run twice. The bucket took 100-200 ms.

| Checker | Build | Seed | Settings | Outcome |
|---|---|--:|---|---|
| mixed | an earlier one | 562644 | no faults, to try the adapted checker | Nothing broke |
| check | old | 900165 | default, pace 0.4 | 32 faults. All 56 promises that were tried hold |
| check | old | 103356 | tight, `--sponsors 0`, pace 0.4 | 28 faults. All 57 hold |
| check | new | 709071 | tight, pace 0.4 | 29 faults. All 58 hold |
| mixed | old | 96588 | spread | 27 faults. **Failed** 27 promises, since the model did not know that an `int` widens. With that rule, the same record holds all 144 |
| mixed | old | 734687 | followed | 28 faults. All 141 hold |
| mixed | old | 900884 | churn, `--sponsors 0` | 28 faults. All 143 hold |
| mixed | new | 136277 | spread | 34 faults. **Failed** L4 and five more, all by find 1. 138 hold |
| mixed | new | 208211 | followed | 26 faults. **Failed** L4 and seven more, all by find 1. 135 hold |
| mixed | new | 474569 | churn, no revocations, 180 s | 18 faults. All 141 hold |
| news | old | 970559 | kills, pauses, partitions and full stops | 20 faults. All hold. Its imports were **void,** for a wrong flag |
| news | old | 540212 | the same, with frozen and wrong clocks | 26 faults. All hold |
| news | old | 420055 | a quiet cluster, whose nodes are lost just after an acknowledgment | 12 faults. All hold |
| news | new | 155184 | a bucket of 150 or 400 requests a second, beside a kill, pause or stop | 6 faults. All hold. The slowest write took 44 s with its resends |
| stress | old | | 200 queries and 100 writes a second | **Void.** The cores could not carry the load before any fault |

*News* is a new checker. Two clients poll as [the recipe](../docs/start/recipes.md#alerts) does, and a third only lists. Eighty
namespaces are released after 3 s idle, and read back as they reopen. Three are replaced by loads again and again, two of them
beside rival writes. A following backup is killed now and then. At the end every process is killed, the disks are wiped, and all
rows are read. The backup is then restored into a new cluster, and held to the time that the restore gives.

Its runs had 7,221 acknowledged writes, 214 polls, 570 reads of idle namespaces, and 316 committed and 171 refused loads.

## How the checkers were adapted

Nobody else has reviewed these changes, or the new checker. No limit or timing was changed, and *check* ran unchanged, with `--reads-in-outages`.

- The mixed checker was adapted [as before](promises-at-format-8.md#how-the-checkers-were-adapted) for the lease, shared keys, 424s and
  restores. It did not get the fallback for a name that refuses every key, nor deferred batches.
- Its model now widens an `int`, and its unknown tokenizer is no longer `kuromoji`.
- In its three runs on the old build, it still retried restores that could not succeed, which idled some writers.

**The verdicts can fail.** With doctored records, the new judge caught 7 of 7 lies. The mixed one caught 34 of 35, and missed old
values after a purge, as it has before.

## What was not shown

- **No commit after `b5b110d2` was checked.**
- Times of recovery, with or without a throttle (L50). Slow nodes, and replicas by load.
- Loads that are taken up again, undone or left behind, or that meet quotas and customers' keys. Loads had only 900 rows.
- Polls across copies, restores and deletions of namespaces. After a lost node a listing had nearly every name, so it could hardly miss one.
- Deferred batches, the real SDKs, TLS and upgrades.
