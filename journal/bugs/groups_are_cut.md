# A reply left out groups with no sign

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_a_reply_says_when_groups_are_left_out` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

A query with `group_by` and no limit returned 10,000 of 10,050 groups, and looked complete.

## Cause

The limit is 10,000 by default.

## Fix

The reply has `groups_remaining`, as a partial write has `rows_remaining`. A refusal would have stopped the clients that page through groups by a filter.

## Attempts to break it

An independent tester cut groups inside a multi-query. The flag came with one group left out, and not with a limit that just fitted. `offset` and `order_by` are refused there. The new aggregates were right at the extremes of each type, but for [percentile_takes_next_rank](percentile_takes_next_rank.md).
