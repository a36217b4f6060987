# A client that keeps beginning a copy and hanging up keeps its deleted source in the bucket

- **Status:** open
- **Harm:** broken promise
- **Test:** `copies_that_are_abandoned_again_and_again_keep_no_deleted_source_from_being_purged` in `testing/simulation/tests/scenarios/copy_sources.rs`
- **Left:** If a source is deleted during a copy, and a client keeps resending that copy and hanging up before it ends, the source's rows stay in the bucket for as long as that goes on, past the deadline for purging. No query sees them. `copies_that_are_abandoned_again_and_again_keep_no_deleted_source_from_being_purged` is expected to fail.

## How it showed

It came with the fix to [source_deleted_during_copy](source_deleted_during_copy.md), and was found by reading. In the simulation, with a `--purge-within` of 15 minutes, a client resent a keyed copy every 50 s and hung up after 300 ms.
The copy never appeared, and the source's rows were still stored after the deadline. When it hung up after 100 ms, they were purged in time.

## Cause

Each attempt that is given the spare renews the copy's record, and nothing limits how long a spare may last in all.

## What was tried

No fix has been tried. A limit on a spare's whole life would mend it, but would lose a copy that truly takes longer.
