# A freeze that was long over stopped a node's queries in the next outage

- **Status:** fixed
- **Harm:** lost service
- **Test:** `only_an_old_reading_from_before_a_known_pause_is_not_believed` in `crates/cluster/src/peers/clocks.rs`

## How it showed

Seed 1799620010378. A node was frozen with its clock, evicted and admitted again. When the bucket went away 22 s later, it said that it had been frozen, and proved nothing more.

## Cause

A process that wakes must read the roster before it vouches, which it cannot in an outage. This one had, but still held a reading of an indexer's clock from before the freeze.
Nodes read each other's clocks all the time, and an indexer's only now and then. The next ping of that indexer showed the old freeze as a new one.

## Fix

A reading from before an eviction or an admission is not compared once it is a second old. No check of a held change goes by a reading of that age. The seed failed before, and passes.

The first fix dropped the readings that were old at the admission, and the seed still failed. By a clock that has stood still, a reading from just before the freeze is recent.

## Cost

None.
