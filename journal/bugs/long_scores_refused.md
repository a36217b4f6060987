# A ranking of eight million rows by times in nanoseconds got a 413 on a node of 1 GiB

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_score_of_times_in_nanoseconds_takes_no_more_than_one_of_small_numbers` and `searches_that_follow_one_another_are_charged_as_one` in `crates/search/tests/search/many_rows.rs`

## How it showed

`["Attribute", "time"]` got a 413, alone or under `Saturate`. The order `["time", "desc"]` was never refused.

## Cause

Since [long_integers_tie](long_integers_tie.md), such a row took 32 bytes where it had taken 8. And what a search was charged for its rows stayed charged after it had ended,
so the queries of one request, and the stages of a limit on groups, added up.

## Fix

Such a row keeps its value in its 8 bytes, and its worth is worked out when it is needed. A search gives back its charges for scores, ties and groups when it ends.

## Cost

Those rankings took two to three times the CPU: 3.3 s against 1.2 s for eight million rows, though the new build was made without link-time optimisation. One by small numbers took 1.4 s in both.
A score still takes 8 bytes a row for each attribute, so a node of 1 GiB has room for about 24 million.

## Attempts to break it

[The search that found it](../deadly-requests.md) was run again after the fix.

Someone else read the change and found no wrong worth. In [their search](../deadly-requests.md) such scores got no 413, but most ran out of their 8 s on a busy machine, so few answers were checked.
