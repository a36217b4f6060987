# A purge's `deadline` was null while the log held a deleted row

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent reader of the documents
- **Test:** `the_deadline_covers_a_row_that_was_written_and_deleted_in_the_log` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

A row was written and deleted before either entry was indexed. Its bytes were in the bucket, and `deadline` was null.

## Cause

It looked only at the hidden rows of segments.

## Fix

The tail notes which of its entries hid a row of an earlier one, and the first of those counts from its commit stamp.
