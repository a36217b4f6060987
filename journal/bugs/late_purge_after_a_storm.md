# On crowded nodes, a purge waited for visits to namespaces that had nothing to purge

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purge_does_not_wait_for_visits_to_namespaces_that_have_only_receipts_left` in `testing/simulation/tests/scenarios/thorough_purging.rs`

## How it showed

In one check from outside, on nodes with five places, 22 segments held deleted rows past a deadline of 86 s. The logs were silent.

## Cause

A namespace keeps its marker while it has receipts, which age only while it has an owner. So after a storm every sweep opened every namespace that had been made or deleted in it, for about a second each.
With eight places a node visited two a second, in the order of their names, and work that fell due meanwhile waited for the next sweep.
A namespace that is released before it is indexed needs two visits: one to fold it and date its hidden rows, and one to purge them. In eight repeats of that check on `2dae3d4` with fuller logs, a sweep took from 30 s to two minutes, and the namespace waited up to 47 s for its first visit.
None of the eight missed the deadline, and the first run's record was not kept. So this cause is shown by the simulation's story, which fails on the old code, and only inferred for that run. With the fix, one such run held.

## Fix

A node remembers what each namespace that it released has left to do. A sweep [visits](../../crates/ownership/src/registry/sweep_order.rs) those with work due first, then those that it knows nothing of, and then the rest in turn.
A sweep that lasts for longer than the interval between two is cut short and begun again. Small nodes also have [more places](purge_behind_merges.md) for sweeps.

## Cost

A sweep that is cut short lists the markers again. While work keeps falling due, second visits and the expiry of receipts wait.
