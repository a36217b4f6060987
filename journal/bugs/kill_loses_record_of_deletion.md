# A kill lost the record of an acknowledged deletion

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the audit log
- **Test:** `a_kill_loses_no_record_of_an_acknowledged_deletion_or_of_a_lifted_hold`, `a_kill_loses_no_record_of_a_deletion_that_was_acknowledged_while_the_log_failed` and `no_deletion_is_acknowledged_while_its_record_cannot_be_written` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

The manual admitted it. The records of deletions and holds were missing within 1.5 s of each kill.

## Cause

No request waited for the log.

## Fix

A successful change that the default level logs waits for its record. The first fix gave up after 3 s, so a full disk and a
kill still lost it. The record now goes to the bucket then, and the change gets a 503 if that fails too.

Refusing all deletions while the log is stuck was rejected: a stalled reader of standard error would have stopped them.

## Cost

Such a change takes a sync more with a file, and a PUT or two more with the bucket, which then gets more objects. A record
that went to the bucket is also in the file, once that works. A bucket that refuses `audit/` leaves deletions
unacknowledged while no other log takes them. The promise that no request waits for the log ends for these changes.
