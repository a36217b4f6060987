# Hundreds of branches of one source took over a minute, and many got a 503

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_burst_of_branches_of_one_source_all_succeed_and_share_the_looks_at_their_heads` and `copies_that_are_refused_keep_no_deleted_source_from_being_purged` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

It came with the fix to [source_deleted_during_copy](source_deleted_during_copy.md). Three nodes on a busy machine, with a bucket of 100-200 ms, were each sent a third of the branches of one small source, and nothing was resent.

| Branches | At once | `2dae3d4` | `1c6e50c` |
|---|---|---|---|
| 240 | 240 | 1.6 s | 3.3 s |
| 600 | 600 | 2.8 s | 33.5 s, and 84 got a 503 |
| 900 | 200 | 4.5 s | 82.1 s, and 108 got a 503 |

With the fix, a debug build on quieter cores took 3.1, 4.4 and 13.1 s, and every branch got a 200.

In the simulation, a copy into an empty namespace that is read-only was recorded before it was refused. A client that kept sending it kept a deleted source in the bucket for as long.
One that keeps hanging up on a copy [did too](abandoned_copies_keep_a_spare.md).

## Cause

A source's head had room for 256 copies, and a finished one stays there for about 2 s. Each copy that found the head full read the heads of all the destinations by itself, and then tried only once more.

## Fix

The head has room for 1,024. A copy that finds it full wakes the one task that reviews the record, and waits for room for up to nine seconds. A copy into a read-only namespace is not recorded.

## Cost

During such a burst the source's head is up to four times as large, and its owner reads 128 heads at once, where it read 64.

## Attempts to break it

Someone else sent 1,500 branches at once to three real nodes of `f357e41`, on a bucket of 20-60 ms, while the source was being written. All got a 200 at their first attempt, within 9.3 s, and no write took over 0.7 s.
So did 700 while the source's owner was killed. Of 700 while the source was deleted, 330 got a 200 and the rest a 404, and those left no namespace. Every branch had its source's rows as of one instant during its request.
