# A deadly request can kill a third node if its first resend comes late

- **Status:** open
- **Harm:** crash or hang
- **Found by:** a reader of [another fix](innocent_resend_refused.md), and a tester of records of requests
- **Test:** that of the bug whose cause it now shares
- **Left:** [The witnesses were deleted](../deadly-requests.md), so any resend can now kill a third node.
- **Same cause as:** [insisting_client_kills](insisting_client_kills.md)

## How it showed

On five real nodes that start again as soon as they die, a write was staged as deadly. Its first victim reset no connection, so the Python SDK
resent it after its timeout of 10 s. Three nodes died, in 5 of 5 runs. That breaks promise L22. No deadly request is known.

## Cause

A first attempt leaves no note of where it ran, so a node that died in the 30 s before the resend stands in for its victim.
To refuse fewer harmless requests, `f2de105b` left out any node that had been replaced 2 s before the first resend. It assumed that a replaced node keeps
no client waiting, and that a client resends within 2 s. A machine that dies in silence breaks the first, and a client with its own back-off the second.

## Fix

That rule is undone. It cannot be mended, since nothing in a resend says when the attempt before it was sent: a prompt resend of a harmless request and a late one of a
deadly request look the same. The test fails with the rule, with three nodes dead, and passes without it. The case that first showed it now costs two nodes, in 3 of 3 runs.

## Cost

A harmless resend is [given up](innocent_resend_refused.md) again if its node dies within 30 s of another that could have had its first attempt, though that one is back.
The SDK raises an error, and a new call succeeds. That is the lesser harm, since a third death falls on every tenant.

Two optional fields of the witnesses' messages are gone. A build that has them rules no death out when they are absent.

## What failed

The 30 s were five minutes at first, and harmless requests were then refused for deaths long past. Any longer time makes that more common, and still leaves out a later resend.
A note for every first attempt would end the guess, at several calls between peers for every request, and was not built.
