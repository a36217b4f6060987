# After every process is killed, a bucket that throttles makes the recovery take over 20 s

- **Status:** open
- **Harm:** lost service
- **Test:** `service_is_whole_soon_after_every_process_is_killed_under_a_limit` in `testing/simulation/tests/scenarios/throttled_store.rs`
- **Left:** Every namespace in use must be taken over at once, within what the store serves. It does end, with the load still on.

## How it showed

150 namespaces made 166 requests a second, and the bucket served twice that. Service was whole 30-32 s after the restart.

## Cause

Not traced. By estimate, starting and fencing take about 10 s, and the takeovers a few dozen requests each.
