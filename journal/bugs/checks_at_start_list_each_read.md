# No node could start on a slow store, and all started slowly

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_passes_its_checks_on_a_store_whose_listings_outlast_the_limit_on_a_read` in `crates/freshet/tests/cluster/doctor.rs`

## How it showed

A local cluster on a bucket of 100-200 ms took 18.6 s to start, where `e61725e3` took 6.3. Under `freshet dev --latency 500-600` the checks at start failed with "no reply in time", again and again.

## Cause

A body that is no envelope [could be a proxy's page](page_with_a_body_is_damage.md), so reading one takes a listing too. The checks stored such bodies, and read them twice in a row.
The emulator's listings take ten round trips, so from 500 ms on such a read outlasted its limit of 5 s. The read that `freshet doctor` times, and a peer's read of a challenge, had the same cost.

## Fix

Those bodies start as an envelope does. A local cluster also starts its indexers beside its nodes, since they wait for a node to create the roster anyway. A benchmark's cluster now starts in 4.5-5.7 s.
One on a bucket of 500-600 ms starts in 28 s, and on one of 1,000-1,200 ms in 37 s.
After every process is killed and its disk wiped, writes are back 11.7 s after the restart, where that took 16.8 s.
