# A replacement from a missing file took an erased name's `purged_at`

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `erasing_a_prefix_purges_its_past_too_and_lists_what_it_spared` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

`import --replace` failed, since its file did not exist. The name's proof of erasure was gone.

## Cause

The tool [begins its load before it opens the input](../load-conditions.md), and a beginning uses the name, so that an erasure can find it. No release had this.

## Fix

The tool first checks that its files exist. Noting the name only with the first part was considered: an erasure by prefix would then miss a load that has begun.

## Cost

A load that fails later still uses the name, as it did before.
