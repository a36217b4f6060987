# Under S3's encryption with KMS, a write took twice as long

- **Status:** fixed
- **Harm:** lost service
- **Test:** `the_checksum_that_s3_adds_unasked_is_evidence` in `crates/bucket/src/digest.rs`

## How it showed

On an imitation with round trips of 100-200 ms, the median write took 643 ms against 338.

## Cause

There the ETag is not the body's MD5, so each PUT was read back. By S3's reference the reply also has the body's CRC64NVME, which was ignored.

## Fix

That checksum is compared, which gave 369 ms against 331. It has not run on S3 itself. If S3 leaves the checksum out, the PUT is read back as before.

## Cost

A CRC of the body, only where the MD5 is hidden.
