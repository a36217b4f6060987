# A deadly request killed a third node if its witnesses had been evicted

- **Status:** partly fixed
- **Harm:** crash or hang
- **Test:** `an_sdks_resends_kill_no_third_node_though_every_witness_is_evicted_between_them` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** If a resend kills its node, and all its other witnesses were evicted and came back while it ran there, that death is not held against the next resend, which can kill a third node. `nor_if_they_are_evicted_and_return_while_a_resend_is_running` is expected to fail.

## How it showed

By reading, and then in the simulation. A change killed two owners. Its three remaining witnesses were paused until they were evicted, and the next resend killed a third. In a cluster of three, one eviction would do.

## Cause

It came with the fix of [witness_misses_acquittal](witness_misses_acquittal.md), by which a witness dropped all its notes when it was evicted.

## Fix

A witness that returns drops only its notes of the nodes that are still members. The test was seen to fail without the fix, and to pass with it.

## Cost

A harmless request that was served while a witness was away keeps its note there, if that node has ended by the time the witness returns.

## Why some of it remains

A witness that returns and finds the noted node alive cannot tell a resend that is still running from one that was served meanwhile. To keep the note brings the earlier bug back, which needs no deadly request, and was seen twice on real processes.
The witness could ask that node, or the router could repeat the note. Neither was built.

## Attempts to break it

Someone else read it, and found nothing beyond the cost and the remainder above. They ran no new attack.
