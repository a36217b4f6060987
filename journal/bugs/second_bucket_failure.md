# A node that lost the bucket a second time kept its namespaces, and nobody served them

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_loses_the_bucket_a_second_time_gives_way_again`, `a_node_that_loses_the_bucket_gives_way_to_the_only_other_though_that_is_on_probation` in `testing/simulation/tests/scenarios/health.rs`

## How it showed

One node could read the roster, and the bucket refused it all else. The first time, the others took over in 9 s. The second time they had not after 45 s.

## Cause

A process resigned only if it had *joined* with weight, and one that has resigned rejoins with none. So it only dropped its weight, and its handovers needed the bucket.
A withdrawn peer also kept it from resigning, even an indexer, or a node that was well again and on probation.

## Fix

It resigns if any roster has shown its incarnation with weight. A withdrawn peer holds back only a withdrawal, and if the bucket serves that peer it counts as a stand-in,
since it takes its weight back once it is the last. The case that first showed the bug passes.

## Cost

None.

## Attempts to break it

The original script passes on a release build. No other attack was run.
