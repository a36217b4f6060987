# A node that could not read segments went back to work after 30 s

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_alone_cannot_read_segments_gives_way_and_returns_once_it_can` in `testing/simulation/tests/scenarios/health.rs`

## How it showed

That story failed once it was told with sponsors, which only shift its timing.

## Cause

A failed request leaves a trial, which the process must pass before it counts as sound. If *all* its reads were failing at that moment, it threw the trial away as needless.
A read of another key then passed, and nothing was left to keep the node out.

## Fix

The trial waits until other requests pass again.
