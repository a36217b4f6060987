# One value of a new vector took memory for every earlier row

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `rows_from_before_a_vector_was_added_get_no_stand_ins_in_the_tail` in `crates/search/tests/search/memory.rs`

## How it showed

After 1.3 MB of valid writes, a node of 1 GiB took 2.2 GiB.

## Cause

The tail joins small entries, and judged them by the size of their rows. A chunk with one value of a nullable vector
codes a stand-in for each other row.

## Fix

For joining, each row counts at least as much as the nullable vectors that the tail has any value of.

## Cost

A tail with rare, wide vectors stays in more chunks, at about a microsecond each for a query.
