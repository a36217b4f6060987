# Reads of the roster kept a slow store saturated

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of overload
- **Test:** `a_slow_store_gets_no_more_reads_of_the_roster_than_an_idle_node_makes` in `testing/simulation/tests/scenarios/roll_calls.rs`

## How it showed

A store that serves 400 requests a second was slow for ten seconds. From then on, eight nodes asked it for 700 to 1,000,
and answered hardly any query.

## Cause

While any request waited for a proof, a node read the roster and its floor every 10 to 20 ms. Only complete silence
slowed it, and each late reply ended that.

## Fix

Reads are spaced by the square of their measured delay, up to the period of an idle node. So a longer queue at the store
has fewer of them in it.

## Cost

Where a read takes over 200 ms, a query that needs one waits longer for it to be sent: up to 40 ms if reads take 400 ms,
and never more than a period.
