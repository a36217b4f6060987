# A zone of routers gave no sponsor

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester
- **Test:** `a_router_in_a_third_zone_is_taken_before_a_second_sponsor_in_the_nodes_own` in `crates/cluster/src/freshness/tests.rs`

## How it showed

One of three zones had only a node of `--weight 0`. The loss of another zone needed `freshet fence`.

## Cause

A member without weight was taken to be stopping or sick, so a node preferred two sponsors in its own zone.

## Fix

The roster says which members were started without weight. Those count as sound, and are passed over only where zones
and machines are spread as well without them.

## Cost

A router that is sick cannot say so, and stays a sponsor until it is evicted.
