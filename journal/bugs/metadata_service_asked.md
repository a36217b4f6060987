# The metadata service could be asked in spite of `AWS_EC2_METADATA_DISABLED`

- **Status:** fixed
- **Harm:** security
- **Test:** `the_metadata_service_is_not_asked_when_another_source_is_only_half_given` in `crates/bucket/tests/bucket/credentials.rs`

## How it showed

By reading the library. The test shows that the guard passed with a container's address but no token file, with a web identity but no role, and with `AWS_SKIP_SIGNATURE=false`.

## Cause

The guard took any one variable for a source of credentials. The library needs both of a pair, and otherwise falls back on the metadata service.

## Fix

The guard needs a whole source, and reads the library's own settings.

## Cost

None.
