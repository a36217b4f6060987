# A small write was cleared of suspicion before it was sent, and its resends killed five nodes

- **Status:** open
- **Harm:** crash or hang
- **Test:** that of the bug whose cause it now shares
- **Left:** [The witnesses were deleted](../deadly-requests.md), so any resend can now kill a third node.
- **Same cause as:** [insisting_client_kills](insisting_client_kills.md)

## How it showed

Six real nodes reached a bucket of 100-200 ms through proxies, which killed whichever node sent one write's log entry. The five attempts of one call killed five nodes, whether each died at once or 150 ms later.
On `f357e41` they killed two. No write is known that is deadly in this way by itself.

## Cause

It came with a fix for [innocent_resend_refused](innocent_resend_refused.md). An owner cleared a resent write's notes, and so all its earlier deaths, 100 ms after the entry was built.
By reading, a new owner first stores its marker, so it had not even sent the entry by then. The guarantee had been given an exception for this.

## Fix

That rule is undone, and the guarantee has its old words again. A write is cleared only by its answer. The test has five victims with the rule, and two without, and so has the case.

## Cost

A harmless small write is again given up if two of its owners are killed while it waits for the bucket. That is an error for one call, which is less than the loss of a cluster.

## What failed

Clearing the write later was weighed. However late that is, a node can die later still, and every death would then be forgiven.

## Attempts to break it

Nobody but its author has tried.
