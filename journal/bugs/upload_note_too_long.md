# On MinIO, no segment of 32 MiB or more could be saved

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_store_with_the_habits_of_minio_saves_a_segment_in_parts_and_reads_it_back` in `crates/freshet/tests/cluster/other_stores.rs`

## How it showed

16,000 rows of 768 dimensions were never indexed on MinIO 2025-01-20.

## Cause

An upload's note holds its id in hexadecimal. MinIO's ids have 124 characters, which made a name of 282 bytes, and it allows 255. No test ran a cluster with a large segment on any store but the emulator.

## Fix

If the store refuses the name, the note is saved with slashes in the id. That suits an id of any length and alphabet. A prototype wrote long ids as they are, which fails again at about 215 characters, and could have changed the notes on S3, where older builds read them.

## Cost

One more PUT for each large segment, on such a store.
