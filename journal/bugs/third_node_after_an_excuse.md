# Two fixes excused a death that a request had caused, and it killed a third node

- **Status:** open
- **Harm:** crash or hang
- **Test:** that of the bug whose cause it now shares
- **Left:** [The witnesses were deleted](../deadly-requests.md), so any resend can now kill a third node.
- **Same cause as:** [insisting_client_kills](insisting_client_kills.md)

## How it showed

By reading, and then in the simulation, with seven nodes. A resend was served, and the same bytes then killed three owners. And a query whose first victim fell silent while its router had lost the bucket went on to a third node.

## Cause

The fix of [witness_misses_acquittal](witness_misses_acquittal.md) told eight nodes that a resend was served, but only four hear of the next attempt, which erases that. Once the node had died the fifth became a witness, and acquitted it.

The fix of [reads_wait_into_an_outage](reads_wait_into_an_outage.md) ended the wait for a silent node as if that node had refused the read. So the router took its note back.

## Fix

A node that is no witness only drops its notes, and remembers no acquittal. A read that is given up in an outage counts as unanswered, and its client gets the same 503. Each test was seen to fail without its fix, and to pass with it.

## Cost

A note has one more optional field. A node of an older build ignores it, and so still remembers the acquittal.

## Attempts to break it

Someone else read it, and found nothing. They ran no new attack.
