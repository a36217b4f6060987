# A legal hold of a damaged source gets a 200

- **Status:** open
- **Harm:** broken promise
- **Found by:** [a comparison of the promises](../contradictions.md)
- **Test:** Expected to fail: `a_legal_hold_of_a_damaged_source_is_refused_as_a_copy_is` in `testing/simulation/tests/scenarios/copy_sources.rs`
- **Left:** All of it. Wait until the hold is `up-to-date` before you rely on it.

## How it showed

A copy of a damaged source gets a 500. A hold of it gets a 200, and stays `updating`.

## Cause

The call returns before any segment has been read.

## Fix

None was tried.
