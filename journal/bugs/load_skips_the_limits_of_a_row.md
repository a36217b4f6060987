# A load stored a row that a write refuses

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent review of the design
- **Test:** `a_part_is_refused_for_a_row_that_a_write_would_be_refused_for` in `testing/simulation/tests/scenarios/load_conditions.rs`

## How it showed

A row of 1 MB of spaced letters got a 413 as a write, and a 200 in a load. A search for `U.S.C.` then missed it, and a deletion by filter left it.

## Cause

Only the resolver checked a row's text and arrays, and a load does not pass the resolver.

## Fix

Binding checks each upsert, for writes, loads and dry runs alike. The resolver checks only what a patch has made.

## Cost

An oversized upsert now gets its 413 even if its condition would have skipped it. The check has left the sequencer's one thread.
