# A reply that took over two minutes to download was cut off

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_reply_may_take_as_long_as_it_keeps_its_pace` in `crates/server/src/net/connection_state.rs`; `a_full_port_does_not_cut_off_a_reply_that_is_still_going_out` in `crates/freshet/tests/cluster/connections.rs`

## How it showed

A client that steadily read 40 MB at 200 KB a second lost its connection after 25 MB. The case now passes. A full port cut a reply off after one second.

## Cause

A connection counted as idle from when its reply was built, and not from when that had been sent.

## Fix

A reply that is still going out earns time as a body does: 15 s, and a second for each 64 KiB. Its connection counts as idle only once that is used up, or the reply has stalled for 15 s.

## Cost

A slow reader holds its reply's memory, which is charged to its key, for longer. Three more atomic operations for each write to a socket.

## What failed

Nothing else was tried.

## Attempts to break it

The fix was read, and nothing was found.
On a release build from before these attempts, the case that first showed it passes.
