# A frozen node passed on the write that it held, which undid later acknowledged writes

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_abandoned_write_is_dropped_by_a_router_that_was_cut_off_from_every_clock_that_ran`, `a_resent_write_is_dropped_by_a_router_that_was_cut_off_from_every_clock_that_ran`; `a_write_that_a_frozen_router_held_is_dropped`, `a_write_that_a_frozen_node_held_is_dropped_even_if_it_can_claim_the_namespace`, `a_write_that_a_frozen_node_was_passing_on_for_a_router_is_dropped`, `a_write_that_a_frozen_router_held_is_dropped_even_if_nobody_has_evicted_it`, `a_write_that_a_frozen_router_held_is_dropped_though_all_but_the_owner_froze_with_it`, `a_held_write_is_dropped_though_every_peer_that_its_router_pings_froze_with_it` in `testing/simulation/tests/scenarios/clocks.rs`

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

A freeze can end before the eviction, which takes one to two seconds. So each reply to a ping also gives its sender's clock, and a process counts it as a pause
if that has run on without its own. Before it passes a change on, it pings the owner, if it has read that one's clock in the last second, or else the peer that answered last.

The case that first showed the bug passes.

Only the owner's clock is sure to have run, if a later write was acknowledged, and a router cannot know the owner before it has the request. So each node also reads the clock of every other node,
up to the next 64 in the roster, at least every 0.8 s. In a larger cluster, the owner's may be missing, which matters only if all those 64 freeze with the router.

**What clocks cannot show is [a late attempt](plain_resend.md) that looks like a new write.** Take a router that a partition has kept from every running clock. In one run it is frozen with a write in hand, and the partition heals
before it wakes. In another it is never frozen, but its clock loses as much time over the whole partition, which is allowed, and a new write comes just as that heals. The router sees the same messages at the same times of its own clock, and the owner sees the same silence.
Only the first write must be dropped. Its client's hang-up would show that, but the network can hold a hang-up for as long as it likes. To refuse both, a router would have to refuse every change on each connection that is older
than its first contact with the owner, and so would fail writes whenever a node joins or restarts. The same client would still lose to a network that delays its request until the router has woken.

The owner now has the router [probe that connection](../deferrals-and-probes.md) if it has answered the same bytes. That rests on the owner's clock alone, so it stops the case that first showed the bug however the router was frozen.
A write that was never resent looks new to the owner. So a router also says when its unbroken readings of the owner's clock began, if the connection is older and that was in the last ten seconds. The owner then has the connection probed.
A write that passes still has a client waiting, and so is concurrent with the writes before it. If that client is a proxy whose own client has gone, it is like any other [attempt that was never resent](plain_resend.md).

## Cost

No request, but for a claim's read of the roster, which runs beside its swap. A node without a lease that was evicted refuses changes until it has rejoined,
and once on each connection that is older. Without a lease, each change that is passed on takes one more call between peers. Attempts and replies to pings have a new field. After a break in the readings, a change waits up to 40 ms for its probe.
Each node without a lease also makes up to 2.5 calls a second to each of up to 64 others, and so keeps a connection to each.

## Attempts to break it

The first fix rested on the eviction alone. On real processes, a freeze of about a second still brought a deleted row back, which led to the reading of peers' clocks.
So did a freeze [before the node had joined](frozen_while_joining.md). Freezing both nodes of a cluster while a third took over did no harm: the held writes got a 503.
The original script passed on a release build before clocks were compared. It and both new cases pass on a debug build that compares them.

The reading of peers' clocks was then tried for false alarms. On a release build of `0adb3183`, three nodes were restarted in turn under 991 writes, none of them resent by the client. All got a 200 and were there afterwards, and no node took itself for frozen.
No clock was frozen in that run. By reading, neither a slow nor an overtaken reply can pass for a freeze.
At first a node read only the two clocks that it pings, which failed if those froze with it. The reading of all was reviewed by someone else, who found no false alarm by reading, and the original script passes with it. No new case was run.
