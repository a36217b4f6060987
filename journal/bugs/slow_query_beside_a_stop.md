# With no grace period and a full link to the bucket, a query got a 503 during an orderly stop

- **Status:** refuted
- **Harm:** lost service
- **Test:** `a_query_that_outlasts_its_segments_loses_no_row` in `testing/simulation/tests/scenarios/traps.rs`

## How it showed

In [the check from outside](../promise-checks.md), at `2ccaaba`, in the profile `starved`: `--grace 0s`, `--drain-limit 1s`, 8 MiB of cache and a bucket that gives 12 MB/s in all.
One search was refused after 11.4 s with "this node cannot prove that it is fresh", while another node stopped. The check counts that against promise L7.

## Cause

By reading, the search outlasted its segments, which nothing keeps when there is no grace period. The node then takes a new snapshot, and the proof for that fails at once if the request's 10 s have passed.
The message is misleading, but the refusal is safe.

## Why it is not a broken promise

L7 holds if the other nodes have capacity to spare, and these had none. Of the 879 searches of that namespace whose clients waited for an answer, 82 got a 429 because too many were waiting to read,
and 13 ended as this one did. Only this one fell in an orderly stop. The check's rule was left as it is, so `starved` can report this again.

## Attempts to break it

Someone else ran `starved` for four minutes on `f0e6a48`, in three ways at once, and counted the searches of that namespace whose clients waited for an answer.

| Faults | `--grace` | Searches | Got a 503 |
|---|---|--:|--:|
| None | 0 | 501 | 19 |
| Orderly stops | 0 | 480 | 11 |
| Orderly stops | 30 s, the default | 476 | 0 |

So the refusals come from having no grace period, and not from the stop. Each came after more than 10 s. All but one said "the query outlasted its snapshot", since a long query now gets time for its new proof.
