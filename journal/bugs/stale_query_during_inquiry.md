# With a lease, a node that wakes on a copy of the bucket answers stale queries until a peer has told it

- **Status:** open
- **Harm:** wrong answer
- **Test:** `a_node_that_wakes_on_a_copy_answers_no_query_from_it` in `testing/simulation/tests/scenarios/absences.rs`
- **Left:** If a node's endpoint is switched to a copy of the bucket that was made while the node was paused, it may answer queries from that copy between waking and hearing from a peer. That took about 0.1 s, and was seen only with a lease. Stop every process before changing where an endpoint leads.

## How it showed

An independent tester of the store found it, on real processes with `--lease 1s`. An owner was paused for 10 s, the bucket was copied, and its peer took over and acknowledged a row.
The owner woke on the copy, and answered 2 and 3 of 40 queries without that row, in two runs. With the default settings it answered none, in two runs. It is part of what [endpoint_leads_to_copy](endpoint_leads_to_copy.md) leaves.

## Cause

After a pause a node asks its peers about the store, and only changes wait for their answer. The copy's roster still lists the node, so the first read of it renews the lease.

## Fix

None has been built. Queries could wait for the peers too. But the question takes a write, so a bucket that refuses writes, or is slow to take them, would then hold up every query, and so would each pause of a second.
