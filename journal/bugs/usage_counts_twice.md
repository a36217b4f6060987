# A write whose resend was also answered counted twice in the usage

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a reviewer of the documents
- **Test:** `usage_counts_the_bytes_of_a_resent_write_once` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

The page on usage said so.

## Cause

Usage added up the bytes of every reply, and a resend gets the first attempt's reply.

## Fix

The owner marks the answer to a repeat that wrote nothing, and its record has no bytes. It still counts as a request, and its reply is unchanged.
So a write whose first attempt was applied, but whose client hung up before the reply, now counts no bytes at all.
