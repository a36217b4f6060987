# A node that is deposed while it opens a namespace can report it as damaged

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_node_that_is_deposed_while_it_opens_a_namespace_reports_no_damage` in `testing/simulation/tests/scenarios/regressions.rs`, `a_node_that_is_deposed_while_it_samples_vectors_reports_no_damage` in `testing/simulation/tests/scenarios/damage/deposed.rs`

## How it showed

Of 300 seeds at `59237c1a`, 7300117 and 7300259 each counted one damaged namespace on a sound bucket. Both passed, since no check reads that counter. In the first, the request that had waited got a 503.
It is older than the latest fixes: 500 seeds counted two at `9fc89dfd`, and three at `f357e41`.

## Cause

A claim reads the log that its head needs, and reports a missing entry as damage. It does not first ask whether a later owner has moved the head on and collected that entry.
The developer who fixed it read every other place that reports damage, and found the same gap in the recall call, which gave a 500 if the segments that it sampled had been collected.

## Fix

A claimant that meets damage reads the head again. If another has been saved since, it reports nothing, and the request is tried elsewhere. So does a node that holds a head without a floor against a listing.
The recall call asks a fresh state whether it still has the segments, as a query does.

## Cost

One more GET for each opening of a damaged namespace.

## Attempts to break it

Every scenario of real damage still gets its 500 and its alert.

An independent tester saw no alert in three runs on real processes. That is weak evidence, since `ae91e24a` raised it in only one of three. The recall call was only read.
