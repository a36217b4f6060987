# An import counted rows that it had itself replaced

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_import_says_how_many_of_its_rows_replace_others`

## How it showed

An independent tester imported a folder whose two files shared an id. The import succeeded, and the namespace had three of the four rows. Files that each number their rows from 0 would leave only as many as the longest has.

## Cause

The later row wins, as the manual says, but nothing told the user that it had happened.

## Fix

An import and its dry run end by saying how many rows repeated an id, and how to keep them. They are not refused, since a file of changes repeats ids on purpose.

Memory is bounded by remembering only the first million ids. A repeat of a later id is counted only within its batch, so the message says "at least".
