# A log that failed ended vital loops, and one that stalled hung the node

- **Status:** fixed
- **Harm:** security
- **Test:** `logging_goes_on_while_the_reader_stalls_and_after_it_has_gone` in `crates/freshet/src/serve/log_queue.rs`, and `a_key_is_revoked_though_the_reader_of_the_log_has_gone` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of faults found it. After one line that could not be written, a node never again revoked a key
(lost_log_line_keeps_revoked_key), took over (lost_log_line_ends_failover) or rejoined (lost_log_line_strands_node).
A reader that stalled hung the node (unread_log_hangs_node, stalled_log_hangs_node).

## Cause

Each line was written to standard error on the caller's thread. The library reports a failed write with `eprintln!`,
which panics.

## Fix

Lines go through a bounded queue to one thread, which drops and counts what it cannot write. The first test is of that queue.
The second fails [without the fix](../tests-without-their-fixes.md).

Each process-wide task and thread is also marked as [vital](../../crates/host/src/vital.rs), so that its panic ends the
process, and a panic's message goes through the same queue. `a_panic_in_a_vital_loop_is_logged_and_ends_the_process` in
`crates/freshet/src/serve/panics.rs` was written with that.

A tester of clients then found that a process which ended with an error hung on printing it
(stalled_log_keeps_process_alive). That line goes through the queue too, as
`a_node_that_fails_exits_though_nobody_reads_its_log` in `crates/freshet/tests/cluster/settings.rs` checks.

## Cost

A crash loses the lines that are still queued. A stop waits up to a second for them.
