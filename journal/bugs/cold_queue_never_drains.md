# After a burst, queries that read the bucket were never answered again

- **Status:** fixed
- **Harm:** lost service
- **Test:** `queries_that_the_link_cannot_carry_are_refused_and_the_others_answered_in_time` and `a_large_query_is_not_refused_for_waiting_behind_its_own_reads` in `crates/cache/tests/cache/crowding.rs`

## How it showed

Clients used half of a node's link to the bucket, and resent as the SDKs do. After a burst of 45 s, every query waited 12 s and got a 503, for good. In that case the node now answers through the burst, and is normal within 15 s of its end.

## Cause

Reads waited in order of arrival with no limit. Once the queue was 12 s long, each query had its turn just before it was dropped, and its resends kept the queue that long.

## Fix

A query gets a 429 once it has waited 2 s for a turn to read records or blocks, or 4 s if it has read the bucket already. A read that waits on purpose for a fill has three times as long. The wait for memory to pin is limited to 4 s. Writes' look-ups and opening a namespace are not refused.

Once a wait has run out, its line knows its pace, and refuses on arrival each query that would wait for over half of its limit. Each short wait doubles the number that it takes, so refusals end with the overload.
In the test, from the fifth second of an overload, all 703 refusals of queries for records came at once, as did 938 of 1,313 for blocks. None did before.
On a real node whose link was cut to 2 MB/s, 102 of 2,041 refusals came after about 2 s or more. The others came at once, or after a wait for a proof.

## Cost

Some queries that would have been answered after a long wait are refused. Until the first wait of an overload has run out, queries still queue, and are refused late. So are some while the link gives no turn for seconds.

## Attempts to break it

Forty cold namespaces on a small node, and 24 scans of ten million rows at once, [were answered or got a 429](../recall-on-new-data.md#large-and-cold), within the node's memory. A lone query that reads for over 12 s [is never answered](long_cold_query.md). Its script exits with 0 on a release build of `551b806`.
