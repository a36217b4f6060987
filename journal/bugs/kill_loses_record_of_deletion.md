# A kill lost the record of an acknowledged deletion

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_kill_loses_no_record_of_an_acknowledged_deletion_or_of_a_lifted_hold` and `no_deletion_is_acknowledged_while_its_record_cannot_be_written` in `crates/freshet/tests/cluster/audit_log.rs`
- **Left:** A kill still loses such records while the log cannot be written, and that of a change which was applied but not yet answered.

## How it showed

The manual admitted it. An independent tester of the audit log missed the records of deletions and holds within 1.5 s of
each kill.

## Cause

No request waited for the log.

## Fix

A successful change that the default level logs waits for its record, which is then written at once. It waits at most 3
s, and not at all while the log stays stuck.

## Cost

Such a change takes a sync more with a file, and a PUT or two more with the bucket, which then gets more objects.
