# Sweeps held every key of a folder in memory

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the known issues
- **Test:** `of_a_long_log_a_listing_keeps_the_unindexed_entries_and_the_last_before_them` in `crates/storage/src/list/tests.rs`

## How it showed

After a restart, a node of 512 MiB took over 700 for four million log keys, and over 600 for two million markers.

## Cause

The sweep, the census, the search for orphans and the checks of a head each kept a whole listing.

## Fix

Markers are judged a page at a time, and a sweep keeps at most 50,000 namespaces. A namespace's listing is abridged
after 20,000 keys: of the entries that its head has passed, it keeps 50,000 more orphans, and those that could rule the
head out.

The test is of the new listing, and so was not seen to fail first. The tester's script now shows under 100 MiB.

## Cost

More orphans than that take several sweeps, and a purge waits for them. Each census has a namespace of over 50,000
objects visited.
