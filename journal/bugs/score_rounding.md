# Scores were rounded to 32 bits before rows were ranked, so times a second apart came in the wrong order

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_score_keeps_the_precision_of_its_attributes` in `crates/search/tests/search/text/attributes.rs`

## How it showed

`"rank_by": ["Attribute", "seconds"]` over 50 Unix times returned the lowest first. The case now passes.

## Cause

`Formula::evaluate` cast every score to `f32`. Different scores then tied, and ties go to the lower id.

## Fix

A score that reads an attribute stays an `f64` through the ranking, `$dist` and `compute_attributes`. `Measure` carries the width, so that other scores and distances are printed as before.
An `f64` holds every `float` and `datetime` exactly, and every integer up to 2^53. Larger integers that round to one `f64` have the same `$dist`.

## Cost

Eight more bytes for each ranked row. Such a `$dist` has up to 17 digits.

## What failed

Keeping `BM25` in 64 bits too, inside such a score, let its last bits break true ties, which must go to the lower id. So each `BM25` is still rounded to 32 bits, as it is alone.

## Attempts to break it

Its script passes on a release build. Integers above 2^53 still tied, which is [long_integers_tie](long_integers_tie.md).
