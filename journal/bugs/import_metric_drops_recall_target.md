# `--metric` made an import discard a recall target

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_flag_for_the_metric_leaves_the_recall_target_alone` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

An independent tester of the operator's tools gave a `recall_target` of 0.98 in `--schema`, beside `--metric`. The import succeeded, and the namespace had the default of 0.95. An export's schema line lost its target in the same way.

## Cause

To override the metric, the tool replaced the whole of `ann` with `true`.

## Fix

It removes only `distance_metric`. The tester's script now finds 0.98.

## Cost

None.

## Attempts to break it

Another tester found the target kept in every case with `--metric`. An `ann` object in `--schema` still replaces the file's whole `ann`, as the flag's own word on it.
