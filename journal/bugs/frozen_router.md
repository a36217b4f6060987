# A frozen node passed on the write that it held, which undid later acknowledged writes

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_write_that_a_frozen_router_held_is_dropped`, `a_write_that_a_frozen_node_held_is_dropped_even_if_it_can_claim_the_namespace`, `a_write_that_a_frozen_node_was_passing_on_for_a_router_is_dropped` in `testing/simulation/tests/scenarios/clocks.rs`
- **Left:** If a node is frozen with its clocks and wakes before it has been evicted, which usually takes a second or two, a write that it held is applied late, like one that the network delayed. Receipts stop that for the official SDKs and for keys. `a_write_that_a_frozen_router_held_is_dropped_even_if_nobody_has_evicted_it` is expected to fail.

## How it showed

A client sent an upsert to a node that only routed it, and that machine was frozen with its clocks. The client resent it elsewhere, deleted one row and
overwrote another. When the machine woke, the deleted row was back and the overwrite was lost.

## Cause

A node found its own pauses only by its clock. A router proves nothing, and owners served callers that had been evicted long ago.

## Fix

The eviction shows the pause, with no clock. Without a lease:

- A router, and a node that passes a call on for it, put their incarnations in the attempt. The owner refuses a change if either has been evicted.
- A process counts its eviction as a pause, and its return too, since nothing would show a freeze while it is out. So it drops what it held then.
- A claimant serves only after a read of the roster has shown it. Otherwise a woken node could claim a released namespace, and apply the write itself.

The case that first showed the bug passes. A freeze that ends before the others have evicted the node, which takes them one to two seconds, passes for a
delay in the network, and the rules for [late duplicates](../../docs/guarantees.md#late-duplicates) apply.

## Cost

No request, but for a claim's read of the roster, which runs beside its swap. A node without a lease that was evicted refuses changes until it has rejoined,
and once on each connection that is older. Attempts have a new field.
