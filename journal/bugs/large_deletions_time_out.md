# On Azure and Google, a deletion of many objects could time out every time

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_thousand_keys_are_deleted_though_the_store_takes_them_a_few_at_a_time` in `crates/bucket/tests/bucket/contract.rs`

## How it showed

`azurite_keeps_the_contract` failed twice on an overloaded machine, where it deletes 1,101 keys. It then failed without any load in Google's protocol, with batches turned off and 130 ms for each request.
By reading, a collector that meets this tries the same keys again from the first, so deleted rows stay in the bucket past their deadline.

## Cause

One call deleted up to 1,000 keys, which is one request only on S3. Elsewhere the client library makes several, and they shared the call's limit of 10 s. After 2 s the whole call was also sent again, which added to the store's work.

## Fix

A call takes no more keys than the store deletes in one batch: 256 on Azure, and 100 on Google. The test fails without that, and passes with it.
On one core beside two busy loops, the test of Azurite failed in one of three runs before, and in none of three after.

## Cost

On Azure and Google, the batches of a large deletion follow one another, where up to four or ten ran at once. Nothing changes on S3.

## Attempts to break it

Run, on one core beside two busy loops: the new test passed 12 times of 12, `azurite_keeps_the_contract` 6 of 6, and Azurite's two tests of uploads 4 of 4. The new test has Google's batches turned off, and real Azure and Google were not tried.
Only read: the three sizes are those of `object_store` 0.14.3. No wrapper hides `keys_per_deletion`, since the other stores all keep their objects in memory, and every deletion of the product, `freshet doctor`'s too, goes through `Bucket::delete`.
A collector that fails in a late batch keeps the earlier deletions, but starts again from the first key. So it finishes once a whole pass succeeds, and a batch that always fails holds up those behind it, as it did before. That has [since been fixed](one_key_holds_up_collection.md).
A store that takes over 10 s for one batch still gets no deletion through, which with Google's batches turned off means 1 s a request. The notes of unfinished uploads are still aborted one by one within the call.
