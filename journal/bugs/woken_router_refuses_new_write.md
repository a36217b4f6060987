# A router that has just woken from a freeze can refuse a new write with a 503

- **Status:** limit
- **Harm:** lost service
- **Workaround:** Send it again, as the SDKs do.
- **Found by:** a reader of the changed tests
- **Test:** none now. Its expected failure was [retired](../retired-tests/tenants.md) when the manual came to state it as a limit
- **Left:** All of it.

## How it showed

A story of [frozen routers](frozen_router.md) had been made to wait before its last write. Without the wait, 18 of 150 seeds get a 503. Nothing is applied.

## Cause

A router whose clock stood still learns of that from a peer's pong. It then drops every change that it holds, and so also one that came between its waking and that pong.

## What failed

The router cannot date its waking. Its clock shows no gap, and the pong only places the freeze between two readings. A write that
came between them may have been held through it, and to pass that on could undo later writes. So nothing was changed.
