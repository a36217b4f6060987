# A deadly request killed a third node if its witnesses had been evicted

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `an_sdks_resends_kill_no_third_node_though_every_witness_is_evicted_between_them` and `resends_kill_no_third_node_if_witnesses_are_evicted_and_return_while_one_is_running` in `testing/simulation/tests/scenarios/deadly_requests.rs`

## How it showed

By reading, and then in the simulation. A change killed two owners. Its three remaining witnesses were paused until they were evicted, and the next resend killed a third. In a cluster of three, one eviction would do.

## Cause

It came with the fix of [witness_misses_acquittal](witness_misses_acquittal.md), by which a witness dropped all its notes when it was evicted.

## Fix

That part of the earlier fix is undone: a witness keeps its notes through an eviction, as it did before. A node's death is worse than a harmless request's refusal. Both tests were seen to fail while witnesses dropped notes, and pass now.

## Cost

A witness that was out of the roster when a resend was served keeps its note again, which is [the earlier bug](witness_misses_acquittal.md).

## What failed

A witness that returned was first made to drop only its notes of the nodes that were still members. But it cannot tell a resend that is still running from one that was served meanwhile, and the second test showed a third death.
The witness could ask that node, or the router could repeat the note. Neither was built.

## Attempts to break it

Someone else read the first fix, and ran no new attack. Nobody else has attacked the undoing.
