# A job that the store made fail logged nothing of the store's error

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_indexer_that_cannot_save_a_segment_logs_the_stores_error` in `crates/freshet/tests/cluster/other_stores.rs`

## How it showed

While MinIO refused every upload, the only line in any log was that the indexer took too long.

## Cause

An upload is retried for minutes, so its job ran out of time first and dropped it. The error of a call that did end was logged only at the level `debug`.

## Fix

Any call logs the store's error at its third failed attempt, at most once in ten seconds for each kind of call. A write that is refused for its name or its size ends there. Other 400s are still retried, since `BadDigest`, `RequestTimeout` and `ExpiredToken` pass.

## Cost

None.
