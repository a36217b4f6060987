# A busy node warmed any number of large standbys at once

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_busy_node_warms_one_large_follower_at_a_time` in `crates/ownership/src/placement/room.rs`

## How it showed

By reading, when the test that 6a1aedc had deleted was brought back. No harm was measured.

## Cause

6a1aedc replaced the limits on warming with a budget for moves. That paces heirs, and a busy node declines followers for load, but nothing paced standbys.

## Fix

A busy node declines a standby while 64 MiB of followers are warming. The owner asks another node, or this one again later.

## Cost

While all nodes are busy, a large namespace may go without a standby for longer, and its takeover is then cold.

## Attempts to break it

None.
