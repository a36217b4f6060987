# A few writes on each of many nodes used up the reads that a store allows for the roster's key

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `writes_on_every_one_of_128_nodes_leave_most_of_the_rosters_key_free` in `testing/simulation/tests/scenarios/roll_calls.rs`

## How it showed

On 64 nodes, 100 writes a second made 2,800 reads a second of the roster and its floor, and 200 made 4,700. S3 allows 5,500.

## Cause

While any request waited for a proof, its node read both keys every 10 ms, however many nodes there were.

## Fix

Both intervals grow with the number of members. A read that a new request needs follows the last by 0.5 ms for each member, and a repeat for one that is still waiting by 2 ms.
So a cluster makes about 2,000 extra reads of each key a second at most. Up to five members, nothing changes. [Dropping the repeats](../sponsors.md#what-failed) was tried first.
