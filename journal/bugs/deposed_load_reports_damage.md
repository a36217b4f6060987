# A load's commit got a 500 from an owner that had been deposed

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_commit_whose_segments_a_successor_has_swept_reports_no_damage` in `testing/simulation/tests/scenarios/loads.rs`

## How it showed

Seed 9000001799600002322. The owner was replaced during a commit, and answered that one of the load's segments was missing.

## Cause

A commit opens its segments again to [stamp their rows](../whats-new.md#written_at), as a copy does. The successor had swept them, since they were of an earlier epoch.

## Fix

Before a change of the head reports damage, the owner proves that it still is one, as a query's does. The test failed without that.

## Cost

One proof, on a path that fails anyway.
