# The guard on rows that are written back refused a namespace's own export

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to imports and folders
- **Test:** `a_vector_that_is_not_of_its_rows_text_stays_while_that_changes` in `crates/freshet/tests/cluster/embedding.rs`

## How it showed

A row's vector was made of its title, and its body changed. Importing the export over an earlier one got a 400, whose advice would have embedded the body.

## Cause

The guard took any repeated vector for that of the old text. No release had this.

## Fix

It asks the model for the old text too, and refuses only a vector that is of that one.

## Cost

Such a row has two texts embedded, and not one.
