# The promises, checked from outside after marks and queries in outages

A model that wrote none of the code recorded what clients sent and got back while real processes failed under load, and
judged each record against [the list](../testing/promises.md). **Within the documented assumptions, no run lost an
acknowledged write silently, gave a wrong or stale answer, or let a key past its namespaces.**

| What changed | The promises that it touches |
|---|---|
| A write is acknowledged on a mark, and its floor follows | B1, B2, B20, B25, W8, W32, F1, S12, S13, S19, S24, L26 |
| Warm queries go on without the bucket | B3, B10, B14, B23, F6, F11, F12, W46, L10, L19, L27, L51, L52 |
| The HTTP server, and the messages between nodes | B6, B13, W9, W18, W23, K6, K7, K25, L1-L3, L6-L8, L25, L37 |
| Deferred calls | B5, B17, W26, W27, W41, W42, L4 |

## Finds

**1. A follower that takes over does not save a lost entry that it holds.** An owner is killed just after an
acknowledgment, and both keys of that entry are deleted. A successor without the entry reports the loss with a 500. One that
had followed the namespace serves the row from memory, and acknowledges new writes on top, but never puts the entry back.
Its folds fail with a warning, `a job failed ... the object is missing`. At the next change of owner the namespace is
damaged, the last copy of the entry is gone, and the later writes cannot be read. In one run, 14 namespaces went on after
the takeover, and 12 of them answered 500 after a restart. An orderly stop also took 93 s, waiting for a drain, apparently
of such namespaces. The loss is reported, so S12 holds, but it could have been repaired.

**2. Deferred calls still lose their bodies when two or more nodes are in trouble (L4).** They get the final 503 "its body is
gone", which the manual allows and the mixed checker does not. That checker saw it under a split, a cut of all links, a storm,
and the stop or death of every process, and none of those calls was applied. In *churn*, 29 of 7,299 calls got it. Eviction
is enough, as when both holders lose the bucket. Nine got their 202 from a node that had just woken from a pause. In the
two that were traced, it had already been evicted, and its only peer had withdrawn. With one fault at a time, none of 7,459 failed, so W26 holds.

## The runs

*Old* is a release build of `81e69cf7`, and *new* a debug build from a few commits later. Up to five runs at a time shared five
cores with compilers, at a machine's load of 35-180. No seed was run twice. The bucket took 100-200 ms.

| Checker | Build | Seed | Settings | Outcome |
|---|---|--:|---|---|
| check | old | 279561 | default, 300 s | Did not start until `nft` was installed. Then 34 faults, and all 56 promises that were tried hold |
| check | new | 87363 | tight, pace 0.4 | 40 faults. All 57 hold |
| check | new | 948755 | default, `--sponsors 0`, pace 0.4 | 36 faults. All 53 hold |
| mixed | old | 340717 | spread, half deferred | 25 faults. **Failed** L4: 3 of 858 calls lost their bodies. 143 hold |
| mixed | new | 142601 | followed, half deferred | 33 faults. **Failed** L4: 4 of 928. 140 hold. One purge was not done in 200 s, which the judge allows |
| mixed | new | 493963 | churn, `--sponsors 0`, 30% deferred | 27 faults. **Failed** L4: 1 of 119. 142 hold. Two purges were not done in 200 s |
| churn | old | 687599 | 3 nodes, 20 rounds | 4,375 writes and 40,161 answers, all right |
| churn | new | 460500 | 4 nodes, 27 rounds | 6,232 and 57,814, all right |
| churn | new | 711061 | 3 nodes, 19 rounds | 4,478 and 38,641, all right |
| single | new | 900675 | 22 kills, pauses, stops or cuts of one node | 7,471 writes, and no call failed |
| loss | old | 233962 | | **Void,** and stopped. Its fault refused reads of the floor too, which a write makes, so nothing was acknowledged |
| loss | old | 596754 | 9 trials | Of 51 lost entries, 35 were reported and 16 still served. None was silent |
| loss | new | 49991 | 7 trials | Of 33, 19 were reported and 14 still served. After a restart, 31 and 2 |
| loss | new | 819624 | `--sponsors 0`, 1 trial | All 4 were reported |
| loss | new | 194389 | a control: the owner dies with all its sponsors | **All 4 were lost silently,** as the guarantees say. So the check can fail |
| outage | new | 373154 | 4 nodes | Below. All 48,529 answers were right |

The last four checkers are new, and use `freshet dev`. Each batch adds a row and deletes an earlier one, so an answer shows
exactly which write it reflects. It must be no older than any acknowledgment or answer that came before it. All rows are read
again after every process is killed, except in the first two runs of *loss*.

- *Churn* takes the bucket from a node, its sponsors or everyone, and then kills, pauses and wakes processes. Writes were back
  in every namespace within 5 s in 63 of 66 rounds. The rest took 5.9, 7.3 and 8.5 s, and each had a pause too.
- *Loss* kills or pauses an owner within 0.1 s of an acknowledgment, and deletes both keys. In most trials the owner's swaps of
  floors are refused, so only the marks know. Sponsors are killed, paused, stopped or cut off as well.

| The bucket, for 60 s | Warm queries answered | p50; p99, ms | All namespaces take writes again after |
|---|--:|--:|--:|
| Takes 1-2 s | 8,975 of 8,975 | 1; 7 | They never stopped |
| Hangs | 9,030 of 9,030 | 2; 16 | 0.9 s |
| Answers 503 | 8,893 of 8,893 | 4; 38 | 4.6 s |
| Applies requests, and never replies | 8,952 of 8,952 | 9; 131 | 1.0 s |

Before the faults, queries took 2 and 11 ms. The machine's load rose from 39 to 171 down the table, so the times cannot be compared.

## What was not shown

- The older checkers were adapted anew, [as before](promises-at-format-8.md#how-the-checkers-were-adapted), and nobody has
  reviewed that. No limit or timing was changed. The first ran unchanged, with `--reads-in-outages`.
- The HTTP server met only well-formed requests without TLS: W18, W23, K6, K7 and L25 were not tried. Nor were the real SDKs, copies of the bucket (S13), wrong
  fences, `--presume-dead-after`, or upgrades.
