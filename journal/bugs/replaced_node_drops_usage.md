# A replaced node dropped its usage

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_node_whose_successor_started_first_saves_its_usage` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

An independent tester of keys and the audit log found it. A successor of the same name started first. The old node then
stopped with 0, and without saving its last minute.

## Cause

A process that was out of the roster saved nothing, in case the bucket was another cluster's.

## Fix

It reads the roster, and saves if that is its own cluster's. Otherwise it warns.

## Cost

None.
