# One write within every limit left a namespace that killed each node that opened it

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `many_rows_beside_many_rare_attributes_are_written_replayed_and_indexed`, `no_text_is_analysed_into_more_than_the_node_has` in `crates/freshet/tests/cluster/greedy/mod.rs`

## How it showed

480,000 rows, each with one of 900 searchable attributes, killed 22 nodes of 1 GiB in turn. Two million bare ids beside 1,024 such attributes killed
three of 4 GiB. Both writes are now accepted, at peaks of 0.4 and 1.2 GiB.

## Cause

The backlog counts values. But a chunk had a length for every row in each searchable attribute, and up to 18 bitmaps of all its rows for each
filterable one. The `legal` tokenizer kept an edit for each character, and Greek stemming a copy of each word.

## Fix

- Beyond the first 16 searchable attributes, a chunk indexes only those with a byte of text for each row. Nor does it finish a large index whose words
  hardly repeat. A query reads such texts from the rows, as it does after a change of options.
- A rare attribute's column has no bitmaps.
- A fold builds no more text indexes than it has memory for, and leaves the rest to a merge, which is split to fit.
- Edits are recorded only for a query that needs them, which is charged. Greek words are stemmed as they come.
- A string that NFKC would lengthen by over 8 MiB is refused.

## Cost

One new limit, on NFKC. After a fold of very many rows with very many searchable attributes, a keyword query can get a 409 until the merge has ended.
No format changes.

## What failed

A limit on searchable attributes would not have helped the namespaces that have more already. A charge for each row and attribute would not have been
enough either, since an entry is replayed under a later schema.

## Attempts to break it

Its script passes on a release build. So does its case `first`. On a node and an indexer of 1 GiB, 24 MiB of combining marks, 57 MB that NFKC lengthens elevenfold in 70 strings, and switching such text to `legal` all stayed under 400 MiB. The last two were not indexed within a minute on a very busy machine, and were not watched for longer.
About 190 queries on rare attributes, nulls, empty arrays and texts that a chunk does not index got the same answers as from `2dae3d4`, from the tail and from segments. A fold that leaves text indexes out was not compared.
Words that never repeat spared the node but [killed the indexer](distinct_words_outgrow_a_fold.md).
