# A hang-up went unseen if any byte followed the write, and a deleted row came back

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_write_is_dropped_if_its_client_has_hung_up_whatever_bytes_follow_it` in `crates/freshet/tests/cluster/connections.rs`

## How it showed

A client pipelined a query, a write and an empty line, and hung up while the query waited for a takeover. It wrote again and deleted the row. The node then applied the abandoned write.
The case now passes, also with a second query behind the write.

## Cause

Only hyper looked for the end of the stream, and it does so only while its buffer is empty.

## Fix

Before a change starts, the kernel is asked whether the client has hung up (`POLLRDHUP`). While it waits, the poller's record of a hang-up drops it.

## Cost

One system call for each change. A client that closes only its sending side counts as gone, as it did when nothing followed.

## What failed

Nothing else was tried.

## Attempts to break it

The fix was read, and nothing was found.
On a release build from before these attempts, the case that first showed it passes.
