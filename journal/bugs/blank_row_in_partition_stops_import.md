# A row of empty cells stopped an import in a partition's folder

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to search and imports
- **Test:** `a_row_of_empty_cells_in_a_partition_is_passed_over_unless_rows_are_numbered` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

A line `,` in `matter=12/a.csv` stopped the import with "it has no id".

## Cause

The row got its folder's value before anything asked whether it was empty.

## Fix

That is asked first. The test was seen to fail without that.

## Cost

None.

## Attempts to break it

An independent tester found that an empty row was then lost if its folder gave the id, and that one with only dropped cells stopped the import (blank_row_is_judged_too_early). Both were mended, which `a_row_is_blank_if_it_has_only_dropped_cells_and_its_folder_gives_no_id` shows.
