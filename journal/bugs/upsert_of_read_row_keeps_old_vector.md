# A row that was read and written back kept its old text's vector

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the manual
- **Test:** `a_row_that_is_read_and_written_back_cannot_keep_its_old_texts_vector` in `crates/freshet/tests/cluster/embedding.rs`

## How it showed

A row was read with all its attributes, its text was replaced by `[redacted]`, and it was upserted. A search for the old text found it at distance 0.

## Cause

A reply has the embedded vector, and a write takes any vector for the writer's own.

## Fix

An upsert or a patch that changes a row's text, and repeats the stored vector bit for bit, gets a 400, unless the model makes the same of the new
text. [The design](../one-schema.md) has the options.

A vector that is not the stored one still counts as the writer's own. So the guard misses a row that is copied to another id, or that someone else has
changed since it was read. A program that does either with all its rows' attributes meets the 400 on its ordinary path first.

## Cost

A write that brings its own vectors for an embedded attribute now reads the rows that it replaces, as one with a condition does. No other write pays
anything. It was not measured.
