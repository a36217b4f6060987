# Outlines: a deletion under a revoked key forgets no call

## The problem

A write's receipt is in its log entry until that is indexed, and the whole entry is under the customer's key. A deletion that
met a revoked key could not read those receipts, and left a *gap*. For a day the name then refused every idempotency key that it
did not know, even for a new namespace under another key. [Two fault runs failed on it](promises-with-loads.md#finds).

That had been [called right](bugs/new_keys_refused_after_revoked_deletion.md), since a node cannot tell a new key from one that
it has forgotten. So it cannot, but it need not forget. The only cure is to have the hashes outside the key *before* the
revocation, which gives no warning. That means before each acknowledgment.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Fill the gap when the key is back | It may never be, and the log would have to outlast the purge |
| Refuse only writes, or only for five minutes | A new load is writes, and a later resend has brought a deleted row back |
| Put the hashes in the object's metadata | S3 allows 2 KB, and other stores differ in whether a revocation hides it |
| Put them in the floor | A write no longer waits for that, and it would grow with the log |
| Store an outline first, and then the entry | No entry could lack one. But every write under a key would take two round trips, for a case that needs three rare events at once |
| **Store an outline beside the entry** | |

An *outline* is an entry's receipts without the answers that hold ids or values, as indexed receipts already had. It has a folder
of its own, since whatever lists the log takes an object's size to say whether it is a seal. It has a type of its own too: an
empty entry would have served, but one that a store put in the log's place would have been believed.

- It is sent with the entry's two keys, and the write waits for all three.
- Its PUT outlives the tenure. A revocation ends that with entries in flight, and one whose first key has landed counts.
- A successor lists the outlines of an inherited log, and stores those that are missing.
- It goes with its entry, but no restore point keeps it: the deletion has copied its receipts.

## What it gains and costs

Three nodes took keyed writes to 12 encrypted names from 24 clients, with 100-200 ms to the bucket. The key was revoked in
mid-flight, and each name was deleted. Then every acknowledged write was sent again, and a new key to each name. Each row is one run.

| | New keys served | Resends that got their first answer | Resends applied |
|---|--:|--:|--:|
| Before | 0 of 12 | 726 of 898 | 0 |
| With outlines | 12 of 12 | all 792 | 0 |
| And a node killed 6 s before the revocation | 12 of 12 | all 1,152 | 0 |
| And a node killed as it began | 12 of 12 | all 772 | 0 |

A namespace with no customer's key makes no further request. One with a key makes a third small PUT for each entry, and a listing
when it is opened with a log. Unoptimised builds were timed alternately on a busy machine, with 480 writes a run.

| A write under a key | Mean, ms | p99, ms |
|---|--:|--:|
| Before | 190, 191, 191 | 369, 344, 353 |
| With outlines | 193, 194, 193 | 338, 350, 357 |

## What is left

An entry with no outline still leaves a gap, which is safe. That takes an earlier release's unindexed entry, a store that loses the
outline, or an owner that dies between an entry and its outline just before the revocation. The last write was never
acknowledged, but a deletion cannot tell it from one whose outline was lost.

## Wrong guesses

The test of a revocation in mid-commit first *held* the outline's PUT, and passed though the PUT was cancelled with the tenure: a
request that has been sent lands anyway. It now refuses the PUT, so that only a retry can store it.
