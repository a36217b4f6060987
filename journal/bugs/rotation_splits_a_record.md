# A full disk left an audit record in halves

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_record_that_a_full_disk_cut_off_is_written_whole` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

An independent tester of keys and the audit log found it. The audit file could not grow, and was renamed. A deletion's
line was half in each file. In full_disk_spoils_audit_record, a tester of the clients saw a record on standard error
joined to half a line of the other log.

## Cause

A batch was resumed at the byte where it had stopped. Only a starting process looked for a line that was cut off.

## Fix

A line is resumed only if the file is the same, and has not grown. Otherwise it is written again. Each batch first ends
a line that it finds cut off.

## Cost

A read of one byte for each batch.
