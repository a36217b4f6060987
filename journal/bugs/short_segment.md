# A segment that was cut short passed for an outage, and its namespace could not be deleted

- **Status:** fixed
- **Harm:** lost service
- **Test:** `the_emulator_keeps_the_contract` in `crates/bucket/tests/bucket/contract.rs`, by its step `a_range_beyond_the_end_is_empty_and_no_failure`

## How it showed

With a segment cut short, queries and the deletion got a 503 for ever, no alert was raised, and other tenants' cold queries waited behind the retries. The case now passes.

## Cause

A range that starts beyond an object's end gets a 416, which was retried as a failed request.

## Fix

The store's `InvalidRange` gives an empty body, which every reader reports as damage. The simulation's store already behaved so.

## Cost

None.

## What failed

Nothing else was tried.

## Attempts to break it

By reading, no namespace's name can contain one of the texts by which the store's refusal is known. Its test fails with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). It gave a 500 or the right rows, and both repairs worked.
