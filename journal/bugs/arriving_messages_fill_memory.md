# Bodies that several routers forwarded at once killed their owner

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `forwarded_bodies_do_not_fill_their_owner_before_they_are_whole` and `replies_do_not_fill_their_router_before_they_are_whole` in `crates/freshet/tests/cluster/greedy/peers.rs`

## How it showed

One key sent 18 writes of 100 MiB through three routers of 4 GiB. Their owner, of 1 GiB, passed its memory.

## Cause

A message between peers was charged only once it was whole. Large messages take turns on a link, so all of them are unfinished together. Each sender kept within its own memory, but nothing bounded their sum. The same went for replies.

## Fix

A node holds no more of unfinished messages than its pool for requests. One that would pass that is discarded as it arrives. Its request gets a 429, or a 413 if it could never fit. A write whose reply was discarded has an unknown outcome.

## Cost

The limit is not divided among keys. While one key fills it, other keys' forwarded messages of over 1 MiB can get a 429. `freshet_peer_refused_messages_total` counts them.

## Attempts to break it

In the case that first showed it, the owner now peaks at 0.31 GiB. The test of replies also passes without the fix, so only that of bodies shows it.

[The search for deadly requests](../deadly-requests.md) got round it with [many small messages](forwarded_crowd_fills_memory.md).
