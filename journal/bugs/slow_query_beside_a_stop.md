# A long query got a 503 when a merge took its segments, or its node stopped

- **Status:** partly fixed
- **Harm:** lost service
- **Workaround:** Raise `--purge-within` or `--grace`.
- **Test:** `a_query_keeps_its_segments_for_a_tenth_of_the_time_to_purge`, `a_long_query_keeps_its_segments_and_a_purge_is_done_only_after_it`, `a_query_that_would_put_a_purge_off_loses_its_segments_and_begins_again`, `a_long_query_is_answered_though_its_owner_stops_and_the_successor_replaces_its_segments` and `a_query_that_a_stopping_node_cannot_wait_for_begins_again_on_another` in `testing/simulation/tests/scenarios/long_queries.rs`. There too, `a_long_query_is_answered_though_a_purge_takes_its_segments_in_every_attempt` is expected to fail
- **Left:** A query gets a 503 if its segments are collected in each of four attempts. On the owner, each must outlast `--grace` and a tenth of `--purge-within`, which no query can if that is an hour or more. Then it takes four changes of owner.

## How it showed

In [the check from outside](../promise-checks.md), at `2ccaaba`, in the profile `starved`: `--grace 0s`, `--drain-limit 1s`, 8 MiB of cache and a bucket that gives 12 MB/s in all.
One search was refused after 11.4 s with "this node cannot prove that it is fresh", while another node stopped. The check counts that against promise L7.

Someone else ran `starved` for four minutes on `f0e6a48`, in three ways at once, and counted the searches of that namespace whose clients waited for an answer.

| Faults | `--grace` | Searches | Got a 503 |
|---|---|--:|--:|
| None | 0 | 501 | 19 |
| Orderly stops | 0 | 480 | 11 |
| Orderly stops | 30 s, the default | 476 | 0 |

So the refusals come from having no grace period, and not from the stop. Each came after more than 10 s. All but one said "the query outlasted its snapshot", since a long query now gets time for its new proof.
It was at first taken for a lack of capacity, and filed as refuted.

## Cause

Nothing kept a running query's segments past the grace period. The router tried a query again that had lost them, but only in its first 10 s.
The same held for a query that was still running when its stopping node had waited 15 s for it, and left.

## Fix

A node's collector [spares a segment](../../crates/namespace/src/owner/collect/collector.rs) while a query on that node has it in its snapshot. That lasts for at most 20 s past the grace period, or a tenth of `--purge-within`
(counted up to an hour) if that is more: 360 s by default, where no query runs for over 312 s. It was at first a sixteenth, but a purge leaves an eighth unused. No deadline for purging was lengthened, and a purge on request is still done only when a listing shows the objects gone.

That cannot help on a follower, after a handover, or for longer queries. So a query that has lost its snapshot, or whose node has left in good order, [gets its 10 s anew](../../crates/server/src/routing/progress.rs),
up to three times. The limit of five minutes still counts from its arrival.

The four tests fail without the fix and pass with it. The check from outside was run in `starved` on a heavily loaded machine, with the fix in a debug build:

| Build | Run | Searches of the large namespace | Lost their snapshot | Broken |
|---|---|--:|--:|---|
| `9fc89dfd` | 200 s of orderly stops, seed 334654 | 364 | 5 | L7 |
| With the fix | The same | 401 | 0 | Nothing |
| With the fix | All faults, seed 311096, which had shown it | 772 | 0 | Nothing |
| With the fix | 240 s of all faults under `--lease 1s`, seed 624160 | 444 | 0 | Nothing |

## Cost

Each query takes one lock twice more. Deleted rows may stay in the bucket, and a purge on request may last, for that much longer while a long query reads them.
A query that needs longer than the grace period and the spared time together still gets a 503, if a merge takes its segments in each of four attempts.

## Attempts to break it

Someone else staged four long queries that overlap without end, and deleted their namespace. Its segments left the bucket in time, which `long_queries_that_overlap_for_ever_keep_no_deleted_namespace_past_its_deadline` now checks.
A query of 64 s whose rows were overwritten and purged in each attempt got its 503 after 132 s. To spare its segments for longer would put a purge off, and to try for ever would hold it for ever, so that stays.
By reading, a hold ends with its query, each new attempt proves a new snapshot, real damage still gets a 500 from the owner, and only a node that is known to have lived on earns a new attempt. The cache disks were not tried.
