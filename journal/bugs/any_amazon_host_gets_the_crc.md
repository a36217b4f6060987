# No node started on another store behind a host name of Amazon's

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of other stores and programs
- **Test:** `only_the_hosts_of_s3_itself_are_taken_for_it` in `crates/bucket/src/cloud/provider.rs`

## How it showed

With an endpoint in `.elb.amazonaws.com` in front of SeaweedFS, a node exited with `the store is not safe`.

## Cause

Any host in that domain was taken for S3, and sent a CRC in the place of the MD5. SeaweedFS ignores the CRC.

## Fix

A host counts only if S3's label stands in the part that Amazon chooses. A first form looked at every label, which a load balancer named `s3-store` would have passed.

## Cost

An S3 endpoint of a form that is not known gets the MD5, which is slower and as safe.
