# A namespace that was copied onto itself got back rows that were deleted meanwhile

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_namespace_that_is_copied_onto_itself_gets_no_deleted_row_back` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

With `--lease 0`, one client copied a namespace onto itself while another deleted its last row. Both got a 200, and in 9 of 60 tries the row was back. The case now passes.

## Cause

The snapshot was taken first, and the destination was found empty only a round trip later.

## Fix

Such a copy gets a 400.

## Cost

None. It could only ever succeed on an empty namespace.

## What failed

Nothing else was tried.

## Attempts to break it

By reading only: a branch takes the same path, and the refusal comes before anything is opened.
On a release build from before these attempts, the case that first showed it passes.
