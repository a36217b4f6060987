# One damaged object hid the rest of the audit log, and all usage

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the audit log, by reading
- **Test:** `a_damaged_object_of_the_log_hides_no_other_and_fails_the_command` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

`freshet audit` stopped at the first object that was no gzip, and `freshet usage` printed nothing.

## Cause

Their reader returned at its first error.

## Fix

It names each damaged object, goes on, and fails at the end.

## Cost

None.
