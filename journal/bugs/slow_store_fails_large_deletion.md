# A store that was slow to delete failed every large deletion

- **Status:** fixed
- **Harm:** lost service
- **Found by:** the test of SeaweedFS's contract, which failed once under load
- **Test:** `a_store_that_is_too_slow_to_delete_a_full_batch_gets_small_ones` in `crates/bucket/tests/bucket/hedging.rs`

## How it showed

A deletion of 1,101 keys ended with "no reply in time".

## Cause

A batch of 1,000 keys has the time limit of any other request, and was resent at the same size. Collectors halve a batch that fails, but sweeps and backups did not.

## Fix

After a batch gets no reply, the rest of the call goes 32 keys at a time. In an outage, a large deletion so takes twice as long to fail.
The test uses a scripted store. The failure was not brought about again on SeaweedFS.
