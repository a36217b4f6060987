# A node that was paused again and again answered no query

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_is_paused_again_and_again_still_answers_queries` in `testing/simulation/tests/scenarios/absences.rs`

## How it showed

An independent tester of [the wait for peers after a pause](stale_query_during_inquiry.md) found that it caused this. A node was stopped for 1.2 s and run for 0.4 s, sixteen times. Over half of its queries got a 503, in 5 of 5 runs, where `ae91e24a` answered all.

## Cause

Each pause began the two seconds anew, and the node never ran for long enough to end an inquiry.

## Fix

A further pause does not put off the end of a wait that has begun. The test failed without the fix.

## Cost

A node that wakes on a copy from the second of two such pauses waits for less of the inquiry, or for none of it.

## Attempts to break it

An independent tester reran the case on a release build, and all 256 queries were answered in 4 of 4 runs, the slowest in 4.6 s. Six other patterns of pauses failed no query either.
That tester also showed the cost: with a lease, a node that woke on a copy from a second pause, which began just after a first, answered 2 of 40 queries stale, in 3 of 3 runs.
`ae91e24a` did so in 2 of 3, and `70ebca48` in none of 5. It is part of [the open bug](stale_query_during_inquiry.md), and has no test of its own. This fix stays, since its bug needs no copy of the bucket.
