# Cold queries over a link that has narrowed keep a node from reading the roster

- **Status:** partly fixed
- **Harm:** lost service
- **Test:** `a_node_with_sponsors_stays_ready_while_cold_queries_fill_a_link_that_has_narrowed`, `cold_queries_over_a_link_that_has_narrowed_cost_no_member_and_the_node_is_soon_ready_again` and `a_bucket_that_has_become_slow_is_not_taken_for_a_narrow_link` in `testing/simulation/tests/scenarios/links.rs`. Expected to fail: `a_node_stays_a_member_and_ready_through_a_burst_that_takes_its_link_over_ten_seconds` in `testing/simulation/tests/scenarios/links.rs`
- **Left:** When a link to the bucket narrows to 2 MB/s under cold queries, a node with no sponsors is not ready for a second or two, until what it had already asked for has passed. At 0.5 MB/s, about a hundred reads at once keep it unready for longer, and may still cost a member. Nothing is lost.

## How it showed

[On a real node](../suspicions.md#admission-routing-and-connections) with `--lease 1s`, which was not ready from about 12 s on, but stayed a member.
In the simulation, a lone node was not ready after 1.3 s, and within 40 s the roster's members had changed. That breaks L13.

## Cause

The window of bytes had grown on the fast link, and only reads that end shrink it. About thirty reads of 1 MB then took turns on the link, and none ended for many seconds, while reads that gave up made room for new ones.
A trace showed the roster's reads taking 1.1 s at once, and then 2-3 s for as long as the load lasted. By reading, two rules then cost a member. A step of over 0.8 s in that delay is a silence for which peers
evict a node. And a read that gets no turn for a second seems to hang, so after 3 s the node takes the bucket for failing, and resigns.

## Fix

When three reads of the roster in a row are late while other bodies trickle in, all but the two oldest reads of segments are [cut off](../../crates/bucket/src/transfers.rs), and the window falls to its least size.
They start again in turn, and more are let through while the roster's reads are prompt. A delay that remains with only two is taken for the bucket's own, so a distant bucket starves nothing.

While those bytes arrive, and for 8 s after a cut, a process allows the roster 8 s more before it calls itself cut off. After a cut, calls that seem to hang do not count against the bucket for that long.
Neither changes what a proof allows, or when a node is ready.

In the simulated case the members now stay, and the node is not ready from 1.2 s to 2.4 s after the narrowing. They also stay at 0.5 MB/s with eight queries a second, and at 1 MB/s with 24.
With the cutting off disabled, the new test fails: the node is unready to the end and answers nothing, though in that run it stayed a member.
The real node's case was run again on a debug build. It was not ready for about a second at the start and ready from then on, and it answered every query to a cached namespace. Nearly all of the 60 cold queries a second got a 429.

## What is left

A node with sponsors now stays ready at 2 MB/s, since [they vouch for it without the bucket](../outages.md). At 0.5 MB/s the test has lost no member since
[evictions wait for a sound path](../partial-outages.md). That is one seed with two processes, so it is not called fixed. The node stays unready, and answers nothing, for all 30 s of that flood.

Bytes that are already in the network cannot be called back, and a node whose lease has run out must not say that it is ready (L19). Avoiding that would take a limit of about 16 reads on every link,
however fast. The simulated link never drops a packet, so there a burst can also keep it busy for longer than all the allowances.

## Cost

What a read had received before it was cut off is read again. A process that receives segments but cannot read the roster is evicted up to 8 s later. Each read of a segment makes one more allocation.

## Attempts to break it

By its author, in the simulation: 8 or 24 queries a second at 0.5 to 20 MB/s, a bucket whose delay rose to 600-900 ms, and one that delayed three requests in ten.

By someone else, on real processes, against `f357e41`. Two regressions were found and fixed: [a bucket whose delay varied was taken for a narrow link](jitter_cuts_reads_off.md), and [an outage was noticed late](outage_noticed_late.md).
A bucket that refused three requests in ten, and a burst of 200 cold queries a second, did no harm. An indexer whose delay varied from 100 to 900 ms, on a link of 50 MB/s, folded six backlogs in 7 and 13 s, against 10 s (one run of each of three builds).
An owner under 60 cold queries a second was replaced in 2-3 s when it was stopped, cut off, or refused the roster. When it was cut off just after its link had narrowed, that took 8-9 s, against 2.3 s: the cost given above.
