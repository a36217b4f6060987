# Empty gzip blocks, long comparisons and nested scores could not be stopped

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `input_that_inflates_to_nothing_can_be_stopped` in `crates/server/src/gzip.rs`; `comparing_long_strings_counts_as_work`, `reading_each_level_of_a_score_counts_as_work` in `crates/api/tests/wire/charges.rs`

## How it showed

- Four bodies of 40 MB of empty deflate blocks kept all four query threads busy for over 15 s after their clients had left.
- An upsert of two strings of 15 MB, with 3,000 conditions on them, ran for 6 to 8 s on a network thread. Four at once froze the node, and another tenant got a 503.
- A score of 31 nested sums around 16 MB of brackets went on for 6 to 11 s after its client had left.

## Cause

Work is stopped, or moved off a network thread, by what it counts. Inflating counted only its output, a comparison counted the same for any length, and parsing a part of a body counted nothing.

## Fix

All three count the bytes that they read.

## Cost

A test of a string of several megabytes counts for more than it usually takes, so such a request leaves the network threads sooner.

## Attempts to break it

Each test fails with its fix undone. The first cases were run again, and the work stopped with its client. The conditional write ran out of its time and got a 503, while a bystander waited 0.3 s at most.
