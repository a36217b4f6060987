# A node that is deposed while it opens a namespace can report it as damaged

- **Status:** open
- **Harm:** broken promise
- **Test:** `a_node_that_is_deposed_while_it_opens_a_namespace_reports_no_damage` in `testing/simulation/tests/scenarios/regressions.rs`
- **Left:** If a node stalls while it opens a namespace, and its successor collects the log meanwhile, it logs that an entry is missing and raises the alert `FreshetNamespaceDamaged`. Nothing is damaged or lost, and no request was seen to get a 500. `a_node_that_is_deposed_while_it_opens_a_namespace_reports_no_damage` is expected to fail.

## How it showed

Of 300 seeds at `59237c1a`, 7300117 and 7300259 each counted one damaged namespace on a sound bucket. Both passed, since no check reads that counter. In the first, the request that had waited got a 503.
It is older than the latest fixes: 500 seeds counted two at `9fc89dfd`, and three at `f357e41`.

## Cause

A claim reads the log that its head needs, and reports a missing entry as damage. It does not first ask whether a later owner has moved the head on and collected that entry.

## Fix

None was tried, since it was found too late to test one. The claimant could read the head again before it reports damage, as an owner does before it refuses its head for what a listing shows.
Until then, `freshet verify` tells a false alert from a true one.

## Attempts to break it

There is no fix to break.
