# In an outage, a spread namespace's segment was handed to a node that could not download it

- **Status:** fixed
- **Harm:** lost service
- **Test:** `no_segment_goes_to_a_cold_node_in_an_outage_or_as_that_ends` in `crates/namespace/src/spread/plan/tests.rs`

## How it showed

Seed 1799590003778, the one failure among 7,000 fresh seeds. A cached namespace answered for the first 30 s of an outage, and then not at all.

## Cause

A move waits for its next holder to be warm, but for 30 s at most, so that a node which never warms cannot hold it up. One began just before the outage.
When the time was up, the only node with the segment stopped being its holder.

## Fix

A move's time does not run in an outage. That also goes for an idle namespace, whose moves wait for nothing otherwise. The seed failed before, and passes.

## Cost

A node that is stopping in an outage keeps its segments until it goes.
