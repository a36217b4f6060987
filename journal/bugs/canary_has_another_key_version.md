# A revocation was missed after a key's rotation

- **Status:** fixed
- **Harm:** security
- **Test:** `a_revocation_is_noticed_though_other_objects_are_under_another_version_of_the_key` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

An independent tester of other stores found it. A key was rotated, and the version that held a namespace was disabled.
After 90 s a query still returned every row.

## Cause

Only the canary was read, and it was under an older version.

## Fix

Every 40 s, a node reads one byte of each segment, and of the tail's two ends, of each namespace under a customer's key
that it has open or has answered from. One refusal drops the namespace from its memory and disk.

## Cost

Those reads: about 2,200 a day for each segment of an open namespace under a customer's key. A cached namespace that is
not open is tried only once it is used again, and answers meanwhile.
