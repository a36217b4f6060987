# Under `legal`, a delete for `B.C.` took `sold to B. C sued`

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a tester of known issues
- **Test:** `no_row_is_deleted_for_letters_that_may_only_be_neighbours` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

A write by filter changed rows whose letters only happened to be neighbours.

## Cause

The tokenizer indexes every reading, so that a search misses none. A write took the same rows.

## Fix

A write is refused if its effect on a row depends on joining up to four spaced letters, unless they are a whole name with all its periods. So `sold to B. C. Smith sued` still counts: those very characters are also the name. Searches are as before.

Under `legal`, a write's filter with a word of two to four letters now reads the rows that have it as spaced letters.
