# One write of 140 KB killed a node while it was parsed

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `no_body_is_parsed_into_more_than_the_node_has` in `crates/freshet/tests/cluster/greedy/mod.rs`

## How it showed

A gzipped schema with 100 MB beside `drop` took a node of 4 GiB past 8 GiB, and so did sixteen writes with five filters of 16 MiB each. They now get a
400, a 413 or a 429, at a peak of 0.7 GiB.

## Cause

What stood beside `drop` was parsed into a tree only to be counted. A write was charged for its rows and not for its filters, and a schema update of
over 16 MiB for nothing.

## Fix

The declaration's fields are tested instead. A write's filter is charged as a query's is, and each of its patterns for the most that one can take. An
array is charged before it is parsed, and not only afterwards.

## Cost

A write's filters count 32 bytes for each byte, so a node of 1 GiB takes about 6 MiB of them in one write, as it does in a query.

## Attempts to break it

Its script passes on a release build. Its test now requires the 400 for what stands beside `drop`, and takes no 503 for it.
