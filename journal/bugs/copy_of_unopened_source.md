# A copy of a source whose head or log was damaged got a 503 for ever

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_copy_of_a_source_that_cannot_be_opened_gets_a_500` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

On a real node, a namespace with an old head answered its queries with a 500. A branch of it got a 503, which tells the client to send it again until it gets a 200.

## Cause

The fix to [damaged_copy](damaged_copy.md) reports damage that the destination meets. If the source's owner met it first, its reply gave only a text, and every such reply was taken for a passing failure.

## Fix

That reply now says that the source is damaged, and the copy gets the 500 that a query would. The test fails without the fix, and the case now gives 500.

## Cost

Peers have a new reply. An earlier build cannot read it, and answers 503 as before.

## Attempts to break it

Someone else only read the fix, and found no way for a sound source to give that reply. Two runs of 100 s on real processes made 124 copies amid kills and late requests, and found no problem.

Someone else sent a copy in each simulated case of [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). It got a 200 or a 500 unless the roster was damaged.
