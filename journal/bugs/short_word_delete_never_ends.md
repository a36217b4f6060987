# Under `legal`, a delete by a short word never finished

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of fixes
- **Test:** `a_delete_by_a_short_word_reads_only_the_rows_that_have_it_as_spaced_letters` in `crates/api/tests/wire/text_filters.rs`

## How it showed

A delete for `Acme Holdings` among 40,000 long rows got a 503 at every attempt.

## Cause

The fix of [legal_false_matches](legal_false_matches.md) read every matching row.

## Fix

The index clears the rows in which no term is joined. Tens of thousands of long rows that do have the term as spaced letters must still be read, as under `same`.
