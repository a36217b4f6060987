# A listing failed while the bucket refused writes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `names_that_an_earlier_build_deleted_are_passed_over_without_a_write` in `crates/storage/src/list/tests.rs`

## How it showed

An independent tester of [the fix for unlisted heads](unlisted_head.md) found that it caused this. With 1,200 names that an earlier build had deleted, and PUTs refused, a listing got a 503 after 45 s in 7 of 7 tries. Before that fix it took under 0.1 s.

## Cause

To spare the next listing a read, each such name's floor was saved again in the new size, and the listing waited for that.

## Fix

That optimisation is undone. The test failed with it.

## Cost

Every listing reads the floor of each name that an earlier build deleted, 128 at a time. On a bucket of 100-200 ms that adds over a second for each thousand, by arithmetic, so [the limit on deleted names](listing_takes_too_long.md) is about half as high for those.

## Attempts to break it

Another tester reran the case, and got a 200 within 0.2 s in 3 of 3. Thirty-six paged listings were exact, most of them while floors could not be written.
