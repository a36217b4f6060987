# A write whose resend alone is answered counts no bytes in the usage

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of keys
- **Test:** `usage_counts_the_bytes_of_a_write_whose_resend_alone_is_answered` in `crates/freshet/tests/cluster/audit_log.rs`

## How it showed

The Python SDK's first attempt timed out, and its resend succeeded. The one reply billed 3,012 bytes, and the usage had none.

## Cause

The node that a client calls counts the bytes of each reply. The abandoned attempt had no reply, and
[a repeat counts none](usage_counts_twice.md).

## Fix

[The owner counts at the commit](../usage-at-the-commit.md). At first no fix seemed small and safe:

- Counting a repeat counts a write twice whenever both attempts are answered, which overcharges.
- Counting it only if the first attempt was not needs that fact in the receipt, which is stored before it is known.
- Waiting for the answer after a hang-up would stop a hang-up from withdrawing the write.
- Having the owner count at the commit is right. It must then be told each write's key, and during an upgrade a router and
  an owner must agree on which of them counts. That changes the protocol.
