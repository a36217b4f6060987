# A large conditional PUT was never settled if the store refused it by closing the connection

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_large_write_is_settled_though_its_refusal_is_a_closed_connection` in `crates/bucket/tests/bucket/quirks.rs`

## How it showed

On MinIO the doctor had not ended after two minutes. On an imitation, it sent one PUT of 32 MiB twelve times.

## Cause

A retry read the key, but looked only for its own bytes.

## Fix

For a key that is written once, another's bytes settle a PUT of over 256 KiB. A prototype did so for every size. But then a gateway's page that passed for an object would be enough to call a small write lost, where today the store must also refuse it.

## Cost

None.
