# A router that has just woken from a freeze can refuse a new write with a 503

- **Status:** open
- **Harm:** lost service
- **Workaround:** Send it again, as the SDKs do.
- **Found by:** a reader of the changed tests
- **Test:** Expected to fail: `a_router_that_has_just_woken_from_a_freeze_takes_a_new_write` in `testing/simulation/tests/scenarios/clocks.rs`
- **Left:** All of it.

## How it showed

A story of [frozen routers](frozen_router.md) had been made to wait before its last write. Without the wait, 18 of 150 seeds get a 503. Nothing is applied.

That story no longer shows it in 160 tellings, though the rule is unchanged. By reading, its held writes now show the router the freeze first. So the test holds none, and writes as the router wakes.

## Cause

A router whose clock stood still learns of that from a peer's pong. It then drops every change that it holds, and so also one that came between its waking and that pong.

## What failed

The router cannot date its waking. Its clock shows no gap, and the pong only places the freeze between two readings. A write that
came between them may have been held through it, and to pass that on could undo later writes. So nothing was changed.
