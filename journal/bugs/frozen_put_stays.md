# Rows that a frozen owner uploaded on waking were never purged

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_entry_that_a_frozen_owner_uploads_on_waking_is_collected` in `testing/simulation/tests/scenarios/thorough_purging.rs`

## How it showed

An owner was frozen with its clocks, and replaced. It woke, put entries beyond its seal, and died. They outlasted the namespace's deletion. The case now passes.

## Cause

An owner sends data only for a while after it last saw itself in the roster, and a frozen clock does not count that time. A freeze can follow any check, so no check would do.

## Fix

The census of [late_put_stays](late_put_stays.md) finds such objects, whoever sent them.

## Cost

That of the census.

## Attempts to break it

Its script passes on a release build. Nothing else was tried.
