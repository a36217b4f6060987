# Lost receipts outlasted the deletion that is meant to repair a namespace

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_deletion_repairs_a_namespace_whose_receipts_are_lost` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

After the `DELETE`, every keyed write to that name got a 500 for five minutes. The case now passes.

## Cause

A deletion kept all the receipts that the head named. One with a key could not even be judged.

## Fix

A deletion reads the head's objects of receipts, is judged by those that are sound, and drops the others.

## Cost

A deletion takes one more round trip if the head names receipts. A duplicate of a write whose receipt was lost can be applied after it.

## Attempts to break it

The case that showed it passes on a release build.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). A keyed load succeeded after each deletion.
