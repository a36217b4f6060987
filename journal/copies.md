# Copying a namespace

## The problem

A copy used to be a set of jobs: the indexers rebuilt each of the source's segments without its hidden rows, under the destination's name.
The jobs ended with the request, and a resend could reuse only the finished ones whose inputs and hidden rows were still the same.

- Two million rows of 768 dimensions took 54.9 s, and a request waits for 55. A segment that took longer than that could never be copied.
- Three seeds in 200,000 had a copy that never finished: 8027767 and 8079595 at ed1cb9e, and 10099422 at 998813d.

The log of the last shows a livelock. Four copies of one namespace shared one indexer, which ran one job at a time, with that namespace's own merges.
The faults were over after 47 s. From then on each attempt at the first copy waited 11 s, and finished three or four segments. The source went on merging, at
about five segments in 10 s, and every merge made finished work useless. After 73 segments and two minutes, the copy was no nearer its end.

## What was built

1. The source's owner describes a fresh snapshot: its segments, their hidden rows, and the log entries of its tail.
2. The store copies each segment (`CopyObject`, 32 at a time), and an indexer folds the tail. The destination opens the result with the source's
   hidden rows, so it compares ids only for the tail.
3. A request that is still waiting swaps the destination's head.

Step 2, *staging*, runs in a task of its own. Its result is kept for 30 s, and housekeeping moves no namespace that is receiving a copy, unless the node is stopping.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who moves the bytes? | The store. | A node or an indexer would verify the checksums on the way, but needs the bandwidth and the memory, and a node's link is also its queries'. So a damaged block is copied as it is, and `freshet verify` finds it on both sides. |
| Who swaps the head? | A request that is waiting. | The task could, and the client would need no resend. But a node promises never to apply a change whose client has hung up. And a resend with no key would then get a 400, for a destination that its own copy had filled. |
| Which attempts share a snapshot? | Those with one idempotency key. Others take a new one, and share the segments that are in both. | Matching by the source's name is wrong: a client gives up, writes, and copies again, and the copy lacks the write (the planted bug `copy-joins-any-snapshot`). The SDKs' retry count does not help: count 1 may belong to a new request whose first attempt was lost. |
| Where is the hold? | In the memory of each node that has owned the source since the snapshot, for 15 s from each renewal. | In the source's head, it would also outlast a change of owner that comes with a grace period of under a few seconds. But each renewal would be a swap that holds up publishing, its expiry would need the namespace's age, and an old owner, which goes on deleting its garbage, reads no heads. Losing a hold costs only a new snapshot. |
| Hidden rows? | They are copied with their segments, each with the time at which it was due to be purged in the source. | Leaving them out is the rebuilding that this replaces. Purging them at once came first, and rewrote the whole of a branch for one overwritten row. Starting the wait again would let a chain of copies keep a deleted row for ever. |
| Share the segments? | No: each namespace owns all its objects. | It would make a copy instant and free, but needs reference counts across heads, and a purge would have to rewrite every namespace that shares a segment. |

Without a key, a copy finishes once the segments that are new since the last attempt can be copied within one request's 45 s. The store copies them side by
side, and far faster than indexers build them, so that is normally the next attempt. With a key it finishes whatever the source does.

A copy still starts again if the destination changes owner, since an owner publishes only objects that are named for its own epoch.

It also needs a store that copies a large object at about 5 MiB/s or more, since a slower request is taken to hang.

## Branches and `read_only`

A branch is a copy that records its parent. `read_only` is changed as a namespace is deleted: writes are paused, the head is swapped with the next
generation, and a receipt is saved. Without the receipt, an SDK's abandoned attempt to lift one hold would lift the next. Pinning used to have a path of its own, with no
pause and no receipt. It now takes this one, so that a PATCH is one step, at the price of holding writes for one or two round trips.

The number of shards is kept in the schema, because nothing else is saved atomically with a namespace's first entry.

## Measured

    tests/clients/run target/release/freshet --latency 100-200 --grace 5s --cache-disk 256MiB --cache-memory 3GiB \
        --indexer-flag=--threads=6 --indexer-flag=--memory=8GiB -- benchmarks/branch.py --collection-wait 25

Ten million rows of 16 dimensions take 1.35 GiB. A client overwrites rows all over the source meanwhile. Each branch must hold exactly the batches up to
one instant of its request, and `freshet verify` reads each side from the bucket after the other has been deleted.

| Three branches, in seconds | Until the reply | Then a count, a sum and two searches |
|---|---|---|
| Rebuilding, at 998813d (`--copy`) | 33.5, 35.0, 36.4 | 0.2, 0.1, 0.4 |
| Copying objects, at 87634e5, built without LTO | 13.0, 13.7, 13.3 | 4.9, 5.1, 5.7 |
| The same at a4f9a7b, a plain release build | **12.3, 11.7, 11.8** | 5.7, 4.4, 4.5 |

The builds ran one after the other, on a machine that had three or four times as much work as cores, so the times that depend on the CPU are too long by an unknown
factor. The time of a copy is now that of its largest segment, which the emulator copies at the 95 MiB/s of one connection. **No real store has been timed.**
The second column is the cost: a branch starts cold, where rebuilding left it in the cache. That suits backups and holds, which are seldom read.

With the store slowed to 1 MiB/s, the Python SDK with its default settings copied a namespace that was being written in 48.6 s, with one resend.

## What the simulation found

Three tenths of its backups now have no key, are abandoned at any step, and have a write to the source between two attempts.

One seed in the first thousand failed, and the fault was the check's. It took a segment for an orphan if a cold read of every row had not fetched it. But a copied
segment has its original's id in the block cache, so a node that holds both may fetch only one. The check now also reads the heads, and fails too if one names a segment that is missing.

Two seeds in 20,000 then found a real bug, from the same sharing. A namespace that is deleted and copied again has the same segments under new keys. A query
joined a slow read that knew only the old key, and got a 500. We had checked that the cache keeps several keys for a segment, and missed that a read takes its list once.

The stories in `copies.rs` can fail: three do if holds are not renewed, one if they are renewed only with the first owner, and one if an abandoned copy never expires.

## Two leads that were read, but not reproduced

A fetch that must wait for its turn first has the source record the copy. If it is the duplicate of a finished copy, and the destination is empty again, only silence ends that record.
So a source that is deleted meanwhile is kept for up to five minutes, as for any abandoned copy.

A resend that is held to an earlier life of its source gets a 404 once neither side has that snapshot. That is true of a source which was deleted during the call.
But one that was emptied and then filled by a copy never was absent, and keeps nothing for a resend. No rows are copied, but the status should be the 400 for a source that was replaced.
