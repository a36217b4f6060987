# A folder's marker made a listing go on for ever

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_listing_passes_over_the_markers_of_folders` in `crates/bucket/tests/bucket/quirks.rs`

## How it showed

With only an empty object named `roster-pulses/` in that folder, `freshet adopt --force` made 3,925 listings in 10 s.

## Cause

The library drops a key's last slash, so each listing resumed before the marker. It also fails a whole page for one key with two slashes in a row.

## Fix

Keys that the library cannot name are taken out of each reply before it sees them. Dropping only the marker of the listed folder, as a prototype did, leaves the loop for a marker further down.

## Cost

`freshet verify` does not report such objects.
