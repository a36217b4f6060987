# The check of a head read an old log entry whole, however large

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_large_entry_that_is_indexed_already_does_not_fill_a_small_successor` in `crates/freshet/tests/cluster/greedy/small.rs`

## How it showed

A node of 256 MiB reached 298 MiB under attack. A profile of its heap showed 52 MiB for one log entry, which a larger node had written, and which was indexed already.

## Cause

Before an owner first collects, it holds the last entry of each earlier epoch against its head. That read did not ask for room, as those of a replay do.

## Fix

It asks for room as they do, and the check fails for now if there is none.

## Cost

At first, a node that could never hold such an entry [did not collect it](small_owner_collects_nothing.md). That is still so if the entry is damaged or foreign too.

## Attempts to break it

The test fails on a build of `384653b0`, whose node takes 291 MiB. With an entry of 110 MB, a real node peaked at 265 MiB without the fix and at 157 with it. Someone else then found that deleted rows stayed, as above.
