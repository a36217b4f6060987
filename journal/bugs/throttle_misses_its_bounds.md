# Processes share a bucket's rate limit unequally, and keep badly to a low one

- **Status:** partly fixed
- **Harm:** lost service
- **Test:** `sixteen_processes_get_like_shares`, `processes_near_their_least_rate_get_like_shares`, `processes_near_their_least_rate_ask_for_at_most_a_fifth_more_than_is_served` in `crates/bucket/tests/bucket/throttling.rs`
- **Left:** The shares of 16 processes still differ by a factor of six, so `sixteen_processes_get_like_shares` is expected to fail. The other three rows are mended.

## How it showed

[A second reading](../retired-tests/README.md) found that the tests' bounds had been fitted to the results. With the first bounds back, on virtual time:

| Case | Bound | Result |
|---|---|---|
| 16 processes, 3,000 requests a second | Shares within a factor of 3 | 34 to 667 reads a second |
| 6 processes, 180 a second | The same | 12 to 61 |
| 6 processes, 180 a second | At most 1.2 times what is served is asked | 1.28 |
| 4 processes, 180 a second, in a store that queues | A delay of 600 ms at the median, and 1.5 s at worst | 1.1 s and 5 s |

## Cause

Each process [learns its rate](../throttling.md#the-rate) alone. Refusals come in runs, which cut a slow process far sooner than a fast one.
[No setting that was tried](../throttling.md#a-second-look-at-the-bounds-that-were-missed) met all the bounds.

## What was done

A process now [tells a limit by its runs of refusals](../throttling.md#runs-of-refusals), and then bears only two a second. Six processes ask for 1.18 times what is served, and get 16 to 43 reads a second.
Sixteen get 93 to 562. The first of them is hardly ever refused.
