# `23:59:60Z` counted as before `23:59:59.5Z`

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a lead of an independent tester
- **Test:** `a_leap_second_follows_the_second_before_it` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

A delete from a leap second on would also take the rows of the second before.

## Cause

The library reads second 60 as 59.

## Fix

A leap second counts as the last instant of its minute, and so is stored as `59.999`. One that an earlier release stored stays in second 59.
