# A read that was under way as an outage began waited up to 20 s for its 503

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_read_that_is_under_way_when_an_outage_begins_is_refused_once_that_is_noticed` in `testing/simulation/tests/scenarios/spreading.rs`

## How it showed

In an attempt to break [outage_noticed_late](outage_noticed_late.md), a query that was sent as the bucket was cut off, soon after a node's restart, waited 5.0 s for its 503. Promise L10 allows 3 s.
The simulation gave the same 5.0 s for a namespace that was not open, and showed four more cases:

| What the read waited for | Its 503 came after |
|---|--:|
| The opening of its namespace | 5.0 s |
| Rows that were not cached, under a lease | 5.0 s |
| An owner that was silent too | 12.0 s |
| A follower's probe, with the owner silent | 12.3 s |
| A listing of namespaces | 20.0 s |

## Cause

These waits looked for an outage only as they began. After that they ended by their own time limits.

## Fix

Each now looks at least twice a second. The router gives a read up if its node also fails a probe. The test allows 4.3 s, for the 3 s, the next read of the roster and that interval.
It fails without the fix in all five cases, and passes with it. On two real nodes, queries of namespaces that were not open got their 503 after 5.0 s on `9fc89dfd`, and after 3.0 s with the fix.

## Cost

An outage of just over 3 s now fails reads that would have outlasted it. So does a link that is too narrow for any read of the roster to end in 3 s.
A write that has been sent to the bucket still waits for up to 25 s, as [the guarantees](../../docs/guarantees.md) say, since it may yet succeed.

## Attempts to break it

Someone else found that a read which was given up [no longer counted its node's death](third_node_after_an_excuse.md), staged that, and fixed it.
By reading, no write is wrongly told that it was not applied: the only new wait that a change can be refused in is the opening of its namespace, before it is queued. No search for false refusals was run.
