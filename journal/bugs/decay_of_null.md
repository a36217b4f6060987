# Under `Decay` of a sum or a maximum, a row that lacked the attribute came first

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_decay_that_reads_a_null_scores_nothing` in `crates/search/tests/search/text/attributes.rs`

## How it showed

Under `Decay` of a `Sum` of two `Dist`, a row with neither attribute scored 1, though docs/api/README.md said that a null scores 0 even there. It now scores 0.

## Cause

`Sum` and `Max` took a null for 0, which is the distance that `Decay` likes best.

## Fix

A `Decay` is 0 if any attribute that it reads is null. One null of two is enough, or the row would pass for a perfect match in what it lacks.

## Cost

None.

## Attempts to break it

The change was read, and nothing more was tried.
