# The recipe for Qdrant imported part of a collection

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the manual
- **Test:** `an_array_that_is_cut_short_fails_its_import` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

Its script failed at a sparse vector, or at a payload with the key `id`. The import at the end of the pipe then exited with 0.

## Cause

Lines of JSON cannot show that more were to come.

## Fix

The script writes one array, which an import refuses if it is not closed. It converts sparse vectors, and renames a payload's key that would clash. It
has been run only against a stand-in for Qdrant's client.

## Cost

None.
