# A listing with deleted names left out one that was deleted meanwhile

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_name_that_is_deleted_during_a_listing_is_among_the_deleted` in `crates/storage/src/list/tests.rs`

## How it showed

The simulation's new poller missed a namespace under `include=deleted`, in the first seed that it ran.

## Cause

The listing of heads showed a namespace, and that of floors its deletion. The head was then read only to see whether it exists.

## Fix

If it does not, and deleted names are wanted, the head is asked whether it ever was a namespace.
