# One flipped bit in a listing made a sound namespace answer 500 for good

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_name_that_only_one_listing_has_rules_out_no_head` in `crates/storage/src/lineage/newer_objects.rs`

## How it showed

An independent tester who reran the first cases found it, on `ae91e24a` and `70ebca48` alike. With one digit of a segment's name changed in one reply to a listing, 8 of 24 namespaces gave a 500, even after every process had been restarted.

## Cause

A listed name that the head cannot have made shows the head to be old, and the floor then refuses every head. Nothing checked that such an object exists.

## Fix

The object must be in a second listing, of its own key. Otherwise the check fails as it does for a bucket that is out of reach, and is made again. The test failed without the fix.

## Cost

One listing before a head is ruled out. `freshet verify` still believes one listing, but it changes nothing, and its next run is right.

## Attempts to break it

Another tester reran the case on a release build, and none of 24 namespaces broke, in 2 of 2 runs. Nor did any with flips in the names of entries, in epochs or in sizes.
A head that really went back was caught in 6 of 6 runs, with no segment deleted, also when the first two confirming listings were wrong. Each wrong one delayed that by a second.
By reading, a stray object whose name parses but is not spelt as Freshet spells it is never confirmed, so that namespace's collection would be retried for as long as it is there. That was not staged.
