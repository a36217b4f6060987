# A deadly request killed a third node if its witnesses had been evicted

- **Status:** open
- **Harm:** crash or hang
- **Test:** that of the bug whose cause it now shares
- **Left:** [The witnesses were deleted](../deadly-requests.md), so any resend can now kill a third node.
- **Same cause as:** [insisting_client_kills](insisting_client_kills.md)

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
