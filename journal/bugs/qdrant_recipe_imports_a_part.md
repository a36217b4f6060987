# The recipe for Qdrant imported part of a collection

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the manual
- **Test:** `test_the_recipe_writes_all_points_or_a_file_that_no_import_takes` in `tests/docs/test_qdrant_recipe.py`

## How it showed

Its script failed at a sparse vector, or at a payload with the key `id`. The import at the end of the pipe then exited with 0.

## Cause

Lines of JSON cannot show that more were to come.

## Fix

The script writes one array, which an import refuses if it is not closed. It converts sparse vectors, and renames a payload's key that would clash. It
has been run only against a stand-in for Qdrant's client.

## Cost

None.
