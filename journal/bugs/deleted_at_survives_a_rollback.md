# After a rollback, `deleted_at` was that of an earlier deletion

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_date_of_a_deletion_is_not_shown_for_a_later_one_by_an_older_build` in `crates/storage/src/head/life.rs`

## How it showed

An independent tester of upgrades and repairs used and deleted a name again under the older build. The listing gave the
time of the first deletion.

## Cause

The older build carries the stamp along unread, and it named no generation.

## Fix

Before `format-6`, a head records the stamp's generation, and `deleted_at` is null if that has passed. Stamps that were
stored without one are still believed.
