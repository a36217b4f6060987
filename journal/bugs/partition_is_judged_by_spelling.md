# An import missed a partition or a Delta table, depending on how its path was spelt

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `a_partition_or_a_table_is_found_through_a_link_or_a_plain_folder`, `an_export_gains_nothing_from_the_folder_that_it_is_kept_in`

## How it showed

Named as `.` or through a link, `matter=12` gave no attribute, and a Delta table's files were taken. So too for
`matter=12/sub/a.parquet`, as to the attribute. An export kept in `dt=2027-01-09/` gained `dt`
(`export_gains_its_folders_name`).

## Cause

Only the path as typed was looked at, and every kind of file was treated alike.

## Fix

Both the real and the absolute path count. A partition beyond a plain folder may be unrelated, so the import stops and
asks. An export takes nothing from the named folder or those above it.
