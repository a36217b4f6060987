# Legal holds that were made of each other kept their rows for ever

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `legal_holds_that_were_made_of_each_other_can_both_be_purged` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

A tester made a hold of a namespace, deleted that, and copied the hold back with `"read_only": true` before the hold had its own segments.
Both were later deleted and purged. The first one's purge never ended, and its rows stayed in the bucket.

## Cause

A loan ends when its borrower keeps none of the segments, and a lender keeps what it has lent. Each of the two had borrowed the same segments from the other, so each waited for the other.

## Fix

A namespace borrows no segment that it keeps already, for whatever reason. Such a hold is copied at once instead, so no circle of any length can close.
