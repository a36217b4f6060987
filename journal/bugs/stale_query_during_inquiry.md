# A node that wakes on a copy of the bucket answers stale queries

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_node_that_comes_back_on_a_copy_serves_nothing_while_its_peers_know_of_its_eviction`, `a_node_that_comes_back_on_a_copy_serves_nothing_though_its_peers_are_silent` in `testing/simulation/tests/scenarios/absences.rs`
- **Left:** If a node's endpoint is switched to a copy of the bucket that was made while the node was paused or cut off, it may answer from that copy if its peers are silent, or one of them is on the copy too. One that has no sponsors, and was frozen with its clock, may do so until a peer's next ping. Stop every process before changing where an endpoint leads.

## How it showed

An independent tester of the store found it, on real processes with `--lease 1s`. An owner was paused for 10 s, the bucket was copied, and its peer took over and acknowledged a row.
The owner woke on the copy, and answered 2 and 3 of 40 queries without that row, in two runs. With the default settings it answered none, in two runs. It is part of what [endpoint_leads_to_copy](endpoint_leads_to_copy.md) leaves.

## Cause

After a pause a node asks its peers about the store, and only changes waited for their answer. The copy's roster still lists the node, so the first read of it renewed the lease.

## Fix

After a pause that left a gap in its reads of the roster, a process takes no proof from them while an inquiry is due or under way, for two seconds at most. A query that has a proof does no more work than before.
A bucket that only refuses writes holds up no query beyond that. Nor do the questions that are repeated while nobody has vouched.

That left a node that was frozen with its clock, which sees neither a pause nor a gap, and one whose two seconds were over. So every read of the roster that is to serve as a proof now asks up to three peers which version they have seen, and proves nothing if that is newer.
With a lease, that is done once it has run out. The question needs neither a clock nor a write to the bucket. The test had been expected to fail, and passes for every kind of absence.

That was [deleted](../one-proof.md#the-inquiry), since one misled node could stop sound ones, and the bug came back even beside a living peer.

The present fix asks less, and only refuses. After a blind spot or a sponsor's no, a read of the roster is a proof only once three peers have been asked whether they know of our eviction, by the canvass's
message. It is none, for queries, writes and claims alike, while one says so and no other backs us. So one misled peer cannot refuse a sound node's requests, except in a cluster of two, where nothing tells which is misled.
The same guards against a [roster that was put back](old_roster.md). It costs one call between peers after each blind spot, or 300 ms if all three are silent, and nothing for a query that a roll call proves.

## Why the rest stays

Take two histories. In one, the peers evict the node and write, and it wakes on a copy from before that, cut off from them. In the other, the peers die as it falls asleep, and it wakes on the original.
Every reply of its store, and the silence of its peers, are the same in both. In the second it must serve again by itself, as `a_node_that_comes_back_goes_on_if_its_peers_have_all_died_or_fallen_silent` requires. So it serves in the first.
A longer wait only puts that off. One of two seconds after each outage was tried, and failed `an_outage_of_the_bucket_or_the_whole_network_evicts_nobody`.

## Cost

After a pause of a second, queries wait for the pulse and the inquiry. That is a few round trips, or two seconds if a peer is silent or the bucket refuses writes.

A busy node with neither sponsors nor a lease sends up to 300 more pings a second, and one with sponsors five. If all the peers that it asks are silent, a proof from the roster takes half a second, until they are evicted.

## Attempts to break it

An independent tester reran the case on a release build, and no query was stale in 3 of 3 runs. That tester found that [repeated pauses starved queries](repeated_pauses_starve_queries.md),
and confirmed one case that is left: a node that was cut off from both the bucket and its peer, and came back on a copy before it reached the peer, was stale in 4 of 4 runs, as on `ae91e24a`.
