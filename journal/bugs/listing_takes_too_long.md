# A listing slows with every namespace that was ever deleted, and in the end always fails

- **Status:** partly fixed
- **Harm:** lost service
- **Test:** `a_namespace_is_listed_behind_any_number_that_an_earlier_build_deleted`, `long_pages_miss_no_name_however_many_are_deleted_though_some_live_keys_are_lost`, `a_namespace_is_listed_behind_any_number_of_deleted_ones`, `a_listing_is_held_no_longer_than_any_other_read`, `spans_that_are_listed_side_by_side_miss_no_name_and_repeat_none_whatever_its_shape`, `names_among_very_many_deleted_ones_are_listed_in_short_pages_and_in_time`, `a_listing_that_the_bucket_ignores_is_held_no_longer_than_any_other_read`, `all_of_a_keys_prefixes_share_one_time_limit`, `a_count_is_never_cut_short`, `a_listing_passes_fewer_names_if_an_earlier_build_deleted_them` in `crates/storage/src/list/tests.rs`
- **Left:** In an upgraded cluster, about a million deleted names in a row fail the list call, until a node has gone through them.

## How it showed

On real processes at `9fc89dfd`, a listing was held for 20 s while the bucket refused or ignored requests under `heads/`, `floors/` or `names/`. That breaks L6 in [the list of promises](../../testing/promises.md).

One namespace was then deleted, and the objects that it left were copied to other names. The emulator took 1-2 s for each page of a listing.

| Deleted names before the one live namespace | `GET /v1/namespaces` | A creation by a key with `max_namespaces` |
|---|---|---|
| 10,000 | 200 after 18-19 s | 200 after 21 s |
| 35,000 | 503 after 45 s, both times | 503 after 45 s |

By reading, `2dae3d4` had the same limit of 45 s. No document told of it.

## Cause

A deleted namespace keeps its head for ever, so that no old owner can write to it again. Only the head's size says that it is deleted, so a listing reads past them all, 1,000 at a time and one page after another.
A resend begins again from the same place.

Since [unlisted_head](unlisted_head.md) was fixed, every listing also reads the floor of each name that an earlier build deleted. A reader of the tests noticed that no large one had such floors.
On a scripted store and a simulated clock, with 1.5 s for a page and 150 ms for a read, a listing passed 10,000 of those names in 28.5 s and 16,000 in 44.7 s, and failed at 17,000.
So that fix nearly halved the limit for them. Reads that vary in time would lower it further, since a slow one holds up those behind it.

## Fix

After 9 s, a listing that has found any name answers with those that it has. The cursor is the last of them, so it tells nothing new. Deleted names therefore fail a listing only if they lie in a row, with no live one between.
A page of keys that the bucket has not given within 9 s is a 503, which ends the 20 s of the first case. All of a key's prefixes share one time limit.
The count for `max_namespaces` takes no short page, since it would let the key pass its limit.

A bucket lists one page after another, but can start anywhere. So when a page yields too few names, the rest is [cut into spans](../../crates/storage/src/list/scan.rs) by the letters that the page used, and up to 64 are listed side by side.
On a simulated clock, with 1.5 s for a page, and 159 live names among 60,000 in all:

| Names like | One call, where a page at a time would take 90 s in all |
|---|---|
| `12345` | all in 6 s |
| `matter-00012345`, or 16 random digits | all in 7.5 s |
| `run-1701523990-chunks`, ever sparser | 134 in 9 s |
| `firm-9e3779b97f4a7c15.case_333`, for 37 firms | 119 in 9 s. It was 39 while cuts went by one page alone, which saw only one firm |

A call that has filled its page from one round of listings no longer makes a second to learn whether more follow, which halves the time for pages of 1,000.

That still failed behind about a million deleted names, or 17,000 of an earlier build. So a listing that meets mostly deleted names now goes on by [an index of live ones](../many-namespaces.md#listing).
An upgraded cluster has that once `format-6` is on, since an earlier build creates namespaces without it.
Until then, the floors of its deleted names are read up to 768 at a time. A listing so passes 17,000 of them in 32 s, and still fails behind 40,000.

## Cost

A poor cut wastes three listings, and each page that is listed allows eight more. A page can be short, and the last page empty. The next page passes again over the deleted names that follow the cursor.
A bucket that takes over 9 s for one page of keys fails every listing. So does a key whose prefixes take over 45 s together before the first name.

## What failed

A page with no names and a cursor would end any run of deleted names, but the official SDKs stop there. `has_next_page` in Python's 1.21.0 and `hasNextPage` in TypeScript's 2.8.0 are false for an empty page, whatever its cursor.
A slow listing would have become a wrong one, so it was not built. Nor can a resend go on where the last try stopped, since it must show what was created in between.

## Attempts to break it

An independent tester paged through 12,000 deleted names six times on real processes, and each walk was complete.
