# A PUT that was damaged on its way was saved and acknowledged

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_put_that_is_damaged_on_its_way_is_neither_saved_nor_acknowledged` and `a_damaged_put_is_not_acknowledged_even_if_the_store_ignores_its_digest` in `crates/bucket/tests/bucket/evidence.rs`; `a_store_that_ignores_digests_or_the_condition_of_a_large_write_is_unsafe` in `crates/freshet/tests/cluster/doctor.rs`

## How it showed

A proxy flipped one bit of a PUT. A log entry was acknowledged and its namespace answered 500 after a restart, a segment was published and its log deleted, and a roster kept
every node from starting. The bucket had never had the right bytes. All three cases now pass.

## Cause

No digest was sent, except to S3 over plain HTTP on another machine.

## Fix

Every PUT and every part of an upload carries `Content-MD5`, to S3, Azure and Google alike. The client library cannot add that header, so `crates/bucket/src/digest.rs` adds it and signs
the request again. The emulator checks it, and `freshet doctor` calls a store unsafe that does not, for a small and for a large conditional PUT.

## Cost

One MD5 of each body, about 2 ms of a core for each megabyte, off the tasks' threads for bodies over 128 KiB. It adds to the time of a large write. The emulator hashes with MD5 too.
As before, the real services have not been run: the signatures were checked by the emulator, SeaweedFS and Azurite.

## What failed

Signing each payload with SHA-256 would cover only S3, and the library hashes on the calling task's thread.

## Attempts to break it

By reading, every PUT with a body and every part gets its digest. Both tests of the client fail with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No damaged PUT was acknowledged, even where the store was made to ignore digests.
