# Sorting a million values went on after its client had hung up

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** a reader of the documents
- **Test:** `the_sorting_of_a_long_operand_can_be_stopped` in `crates/model/src/operator.rs`
- **Left:** Freeing a gigabyte holds a thread, and so does a load's commit while it compares the ids of its segments.

## How it showed

By reading. Work is promised to stop within milliseconds.

## Cause

A sort was one step, with no check inside it.

## Fix

The sorts of a filter's operand, of a write's ids and of an array's elements count their comparisons if they are long.
Freeing memory cannot be skipped, so a thread still does that after its work has stopped. Other sorts are as they were.
