# Without their owner, followers read the bucket and cannot answer every query

- **Status:** open
- **Harm:** broken promise
- **Test:** Expected to fail: `a_follower_answers_a_keyword_query_though_the_owner_died_amid_a_write_of_text`, `with_sponsors_a_warm_query_reads_no_object_though_the_owner_is_slow` in `testing/simulation/tests/scenarios/followers.rs`
- **Left:** A warm query on a follower reads the bucket if the owner is slow. If the owner dies amid a write that could change a query's answer, as any write of text does to keyword scores, that query waits for the takeover. And while an owner that it cannot hear goes on writing, a follower may need several round trips to find the end of the log. All three cost only time.

## How it showed

By comparing the documents with their history, for promises F3 and F6 of [the list](../../testing/promises.md). The tests then staged each case.

| Former words | Narrowed by |
|---|---|
| "A warm query makes no request to the bucket, unless the lease is 0." | `4fa99c8b` and `48c69101` |
| When the owner is killed, "its followers answer queries in about 0.2 s". | `91f7dc16` |

## Cause

A follower must learn what has been acknowledged before it answers. If the owner does not say, only the log in the bucket can. An entry there that the owner has not confirmed may or may not count,
until the next owner has sealed the log. So the follower answers only what comes out the same either way.

A probe that expects no entry reads 2 slots, then 16, then 128. Under 50 writes a second that it had not been fed, a query took about 700 ms with a lease, on a bucket of 100 to 200 ms.

## Fix

None was tried. A follower that waited for a slow owner would make no request, but would break F3, that it answers while the owner is away. One that guessed about an entry could give a wrong answer.

Without a lease, no query through a takeover can be held to half a second on that bucket. A slot that is found empty may have been collected, and with no clock only a head that is read afterwards rules that out.
Two such round trips, the spacing of probes and the wait for the owner already come to 540 ms.
