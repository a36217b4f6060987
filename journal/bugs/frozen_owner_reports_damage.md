# An owner that woke from a long freeze reported a sound namespace as damaged

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `an_owner_that_wakes_after_its_receipts_were_collected_reports_no_damage` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

A keyed change got `500: the object is missing` from an owner that had been replaced over five minutes before. The case now passes.

## Cause

Its successor had collected the receipts that the old head named, and the failure to read them was returned without a proof of freshness.

## Fix

Every answer that rests on receipts, an error included, waits for a proof or for a commit.

## Cost

None.

## Attempts to break it

The case that showed it passes on a release build.
