# A write that was under way as the store's folder was moved made that folder again

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_write_that_is_under_way_as_the_folder_is_moved_does_not_make_it_again` in `crates/bucket/src/folder_store/tests.rs`

## How it showed

`a_folder_that_is_moved_under_its_server_is_not_made_again` failed in one CI run. The write had got its 503, but the old folder was there again.

## Cause

Each request first sees that the folder is still there, and a PUT then creates every folder above its file. A move between the two made a second, nearly empty store, and the server writes in the background all the time.
That was found by reading, as the only code that could have made it. The failure was not repeated.

## Fix

Once the store's folder has been seen, a PUT creates only folders within it.

## Cost

A PUT into a new folder makes a call for each level.
