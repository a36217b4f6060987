# A node that woke from a pause served a revoked key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of rights and keys
- **Test:** `a_node_that_wakes_refuses_a_key_that_was_revoked_during_its_pause` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

A key was revoked while a node was paused. Queries that were sent on open connections five seconds later got rows when it woke, in 7 runs of 7.

## Cause

A thread reads the key file each second, and nothing said how old the table was. After a pause, the requests in the sockets raced that thread.

## Fix

A request waits while the read that is in force began over two seconds ago, by the steady clock or by the time of day. A read that fails does not count until the file is given up. The admin key, which is no part of the file, never waits.

## Cost

Two readings of a clock for each request to a node with a key file. If the file's mount hangs, tenants' requests now wait from the second second, where they were served until the ninth.
