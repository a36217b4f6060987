# After every process is killed, a bucket that throttles makes the recovery take over 20 s

- **Status:** fixed
- **Harm:** lost service
- **Test:** `service_is_whole_soon_after_every_process_is_killed_under_a_limit` in `testing/simulation/tests/scenarios/throttled_store.rs`

## How it showed

150 namespaces made 166 requests a second, and the bucket served twice that. Service was whole 30-32 s after the restart.

## Cause

Evidence of the old processes' end counts only after 4 s. Each namespace that was asked for meanwhile got a follower to stand in, which then read its head and its floor
about once a second until its takeover. Those reads were about 3,900 of the 9,700 requests.

## What was done

An opening now [waits for evidence](../../crates/cluster/src/process/coming_evidence.rs) that its node already has. That took the recovery from 29.2 s to 21.7 s. Only two requests of 200 failed or were slow
in the four seconds before that. The takeovers themselves, at about 25 requests each, fill the limit from the fourth second to the eighteenth.
Together with the commit in one round trip and the other changes of that day, it took 16.8 s, and was called fixed. A few commits later the same seed took 20.5. So the test asks it of four seeds.

Openings that the throttle refuses are now [remembered, and take turns](../throttling.md#after-every-process-is-killed) with those that waited for evidence, which keep what they have read. The time still grows with the namespaces in use.
