# A node that was once out of file descriptors never watched its memory again

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** a developer, by reading every vital loop for ways to return
- **Test:** `the_watch_of_memory_outlasts_a_measurement_that_fails` in `crates/freshet/src/serve/budget.rs`

## How it showed

It was shown only by its test. The node would keep its last verdict for good, and so refuse all large requests, or none.

## Cause

The loop ended at the first failure to read `/proc`, which it took for another operating system. Only a panic of a vital
loop ended the process.

## Fix

The watch skips that round. A vital task that returns now ends the process, but for five that are marked as finite.

## Cost

An evicted process that lacks a feature of its cluster now exits with 1, where it used to stay up and serve nothing.
