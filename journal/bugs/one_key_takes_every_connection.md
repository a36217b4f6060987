# One key's uploads stalled another's new connections

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the limits
- **Test:** `an_upload_beyond_its_keys_connections_soon_gives_up_its_place` in `crates/freshet/tests/cluster/key_limits.rs`

## How it showed

One key began 700 uploads on a node with 512 connections. Another key's new connection waited for over 2 s.

## Cause

An upload beyond the key's share was refused, but kept its place while the rest of its body was awaited.

## Fix

Such a body is awaited for one second, and not ten.

## Cost

A client that takes longer to send it sees a reset connection in place of the 429. Another key's connection may still
wait for that second.
