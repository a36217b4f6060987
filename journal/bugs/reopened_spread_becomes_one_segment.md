# An idle spread namespace was merged into one segment

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of spread namespaces
- **Test:** `a_namespace_that_is_reopened_is_not_merged_into_segments_that_no_node_can_hold` in `testing/simulation/tests/scenarios/parts.rs`

## How it showed

A namespace that was warm on four nodes went idle, and was queried again. It became one segment that no node could
cache.

## Cause

Merges were limited only once the owner had a layout, and a new owner planned them before that.

## Fix

They are also limited whenever the namespace is too large for its node, and could be spread. A segment that is too large
already is not split for that reason.
