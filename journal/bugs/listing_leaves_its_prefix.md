# On SeaweedFS 4.18, a listing that started before its prefix gave keys without it

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `seaweedfs_keeps_the_contract` in `crates/bucket/tests/bucket/contract.rs`

## How it showed

When the tests moved from release 4.48 to 4.18, a listing of `heads/b` after `heads/a` gave every later key in the bucket.

## Cause

That release forgets the prefix if `start-after` lies before it. Freshet passed both on as they came.

## Fix

A start before the prefix is left out, since it changes nothing. One beyond the prefix gives an empty listing, with no request.

## Cost

None.
