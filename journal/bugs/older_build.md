# An older build joined a newer one's cluster, reported its data as damaged and deleted a read-only namespace

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_older_member_that_slept_through_the_upgrade_stays_out` in `testing/simulation/tests/membership/features.rs`; `a_bucket_that_an_older_build_wrote_is_served_with_the_same_answers` in `crates/freshet/tests/cluster/older_bucket.rs`

## How it showed

After a rollback to 998813d, queries got ``damaged data: missing field `inner_spreads` ``, and a namespace with `read_only` could be deleted.

## Cause

Segments, heads and messages had changed with no stored feature, so nothing kept the older build out.

## Fix

One feature, `corrections-1`, stands for those changes and for all that the corrections brought. A new cluster has it on. This build joins only where it is on,
and turns it on by itself once no older member is alive. The roster and every head that this build claims then require it, so an older build's tools refuse the cluster too.

That step cannot be undone, so a silent member is not at once taken for dead: it is evicted with the feature still off, and has six seconds to return.
A new process that merely cannot call its peers therefore leaves a running cluster as it was.

The case that first showed it now passes, with 2dae3d4 as the older build.

Later the wait for older members was removed, with its three tests, since it served only old programs that were still running. The first new process now evicts them in the swap that turns the feature on. They still cannot return, which is what this bug needs.

## Cost

Upgrading from 2dae3d4 or earlier takes one full stop, and six to ten seconds more at the first start. It cannot be rolled back.

## Attempts to break it

None was made. Only its changed test was checked.
