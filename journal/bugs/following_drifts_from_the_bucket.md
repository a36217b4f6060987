# A following backup read the store's clock only once

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `every_read_tells_the_stores_time_unless_a_cache_has_answered` in `crates/bucket/tests/bucket/quirks.rs`, and `a_cursor_finds_each_change_once_however_it_is_dated` in `crates/storage/src/changes/fault_tests.rs`

## How it showed

With a clock that had gained a minute, it missed every write, and vouched for them. After its machine was suspended for 40 s, it dated each catalog that much too early, so `restore --at` gave a state from after the accident (frozen_following_misdates_backups).

## Cause

The store's `Date` was taken from every PUT, but only from the first GET. A following backup sends its cluster no PUTs, so it extrapolated one reading for weeks, and asked for the changes after that time.

## Fix

Every GET gives a reading too. One from a cache, one that a later reply has overtaken, and one that is only vaguer than the last are passed over. The backup also [no longer finds changes by its clock](../notes-by-numbers.md).

## Cost

A date is parsed and a lock taken for each GET of the bucket. That was not measured. A query on cached data makes none.
