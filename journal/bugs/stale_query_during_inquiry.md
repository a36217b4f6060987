# A node that wakes on a copy of the bucket answers stale queries until a peer has told it

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_node_that_knows_of_its_absence_answers_no_query_from_a_copy` and, for what is left, `a_node_that_wakes_on_a_copy_answers_no_query_from_it` in `testing/simulation/tests/scenarios/absences.rs`
- **Left:** If a node's endpoint is switched to a copy of the bucket that was made while the node was frozen together with its clock, it may answer queries from that copy between waking and hearing from a peer. So may a node that was cut off from both the bucket and its peers, or was paused and is not told within two seconds, or was paused again before it had been told. Stop every process before changing where an endpoint leads. `a_node_that_wakes_on_a_copy_answers_no_query_from_it` is expected to fail.

## How it showed

An independent tester of the store found it, on real processes with `--lease 1s`. An owner was paused for 10 s, the bucket was copied, and its peer took over and acknowledged a row.
The owner woke on the copy, and answered 2 and 3 of 40 queries without that row, in two runs. With the default settings it answered none, in two runs. It is part of what [endpoint_leads_to_copy](endpoint_leads_to_copy.md) leaves.

## Cause

After a pause a node asks its peers about the store, and only changes waited for their answer. The copy's roster still lists the node, so the first read of it renewed the lease.

## Fix

After a pause that left a gap in its reads of the roster, a process takes no proof from them while an inquiry is due or under way, for two seconds at most. A query that has a proof does no more work than before.
A bucket that only refuses writes holds up no query beyond that. Nor do the questions that are repeated while nobody has vouched.

The first test was seen to fail without the fix, for a paused node with a lease.

## What is left

With the fix, the second test still fails for a node without a lease that was frozen with its clock. Such a node sees neither a pause nor a gap, so it has no reason to wait, and the copy is just as it left the store.
Only a peer can tell it. Every query would have to wait for a peer's word, and go on without it if the peers are dead. That has not been built.

The same wait was tried after an outage too. Then `an_outage_of_the_bucket_or_the_whole_network_evicts_nobody` failed: the members were no longer ready within 2 s of its end.
So that was dropped. A node that is cut off from the bucket alone hears of its eviction from its peers, and then distrusts the copy's roster.
By reading, one that is cut off from them too may answer until it hears from them, and so may a paused one once the two seconds are over.

## Cost

After a pause of a second, queries wait for the pulse and the inquiry. That is a few round trips, or two seconds if a peer is silent or the bucket refuses writes.

## Attempts to break it

An independent tester reran the case on a release build, and no query was stale in 3 of 3 runs. That tester found that [repeated pauses starved queries](repeated_pauses_starve_queries.md),
and confirmed one case that is left: a node that was cut off from both the bucket and its peer, and came back on a copy before it reached the peer, was stale in 4 of 4 runs, as on `ae91e24a`.
