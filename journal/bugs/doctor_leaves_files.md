# `freshet doctor` left 8 MiB in a folder

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to imports and folders
- **Test:** `a_folder_that_has_only_been_probed_is_empty_as_an_archive` in `crates/bucket/src/folder_store/tests.rs`

## How it showed

After the doctor had checked an empty folder, `backup --to` refused it for holding `.ballast`.

## Cause

Any write made [the ballast](full_drive_stops_serve.md), even a probe's. No release had this.

## Fix

Writes under `probes/` make none.

## Cost

None. An empty `.claims/` stays, which no listing shows.
