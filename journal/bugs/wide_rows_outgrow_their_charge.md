# A backlog of single wide rows took three times its charge

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_entry_of_one_wide_row_is_charged_for_its_columns` in `crates/search/tests/search/memory.rs`

## How it showed

With no indexer, 1,673 writes of one row with 1,000 filterable attributes were charged 192 MiB, and took a node of 1 GiB to 625 MiB. The 458th is now refused, at 208 MiB.

## Cause

Each attribute has a column in each entry, and a column of one row takes about 300 bytes.

## Fix

Once an entry's chunk is built, its key is also charged for each column.

## Cost

Backlogs of very small writes reach the node's limit sooner. The namespace's limit is unchanged.

## Attempts to break it

This was only read, and nothing was found. The charge is a constant for each column, which was not measured again.
