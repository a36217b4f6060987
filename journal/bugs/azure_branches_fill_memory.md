# On Azure, one key's branches took the node past its memory

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `only_eight_copies_pass_through_a_process_at_once` in `crates/bucket/tests/bucket/relaying.rs`

## How it showed

With slow PUTs, 111 branches of a namespace of 12 MB took a node of 1 GiB past its limit. The case now passes.

## Cause

On Azure a copy passes through the node, 8 MiB at a time. Copies were bounded for each namespace, and hardly at all for the process.

## Fix

A process relays at most eight copies at once, in the order in which they were asked for.

## Cost

On Azure, copies on one node share those eight, and so take longer. One key's copies can delay another's.

## What failed

Nothing else was tried.

## Attempts to break it

Its test fails with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.
