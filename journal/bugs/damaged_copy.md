# A copy of a damaged namespace was acknowledged, and was damaged too

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_damaged_source_gets_no_copy_until_it_is_repaired` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

One bit of a segment was flipped in the bucket, while its owner had the sound bytes cached. A copy got a 200, and stayed broken after the source was repaired. The case now passes.

## Cause

The store copies bytes as they are, and the destination read only the front of each copy.

## Fix

The destination's owner reads each copied segment and checks every block, before it counts as staged. If a second snapshot meets the same damaged or missing object, the copy gets a 500
that names it, where it used to get a 503 for ever.

## Cost

One read of the whole copy, at about 200 MB a second for each node, which shares the link with cold queries. At least two more round trips for a copy, and up to about 64 MiB of a node's memory.

## What failed

Nothing else was tried.

## Attempts to break it

A damaged entry in the source's tail gave a 503 for ever, since an indexer's reply did not say that it had met damage. It now does, which changes that message, and the copy gets a 500: `a_source_with_a_damaged_tail_gets_no_copy_until_it_is_repaired`. Its test fails with the fix taken out.
On a release build from before these attempts, the case that first showed it passes.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). Every copy that was acknowledged had the right rows. One that gets a 500 keeps its source's objects for some minutes after a deletion, and `verify` names their damage until then.
