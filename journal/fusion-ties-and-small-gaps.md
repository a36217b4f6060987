# Ties and scores in a fusion, half floats in the log, and three assumptions about stores

## Ties still go by id

Equal scores get different ranks, by id. So fusing a distance with a filter that every row passes turns 5, 4, 3, 2, 1, 0 into 0, 5, 1, 4, 2, 3.
`d2b70da1` had tied rows share the best of their ranks, which mends that. It was undone. turbopuffer's formula goes by position, and so did our manual, so every program
whose keyword scores tie got other scores and another order. The benchmark's checker was the first: it called six hybrid answers wrong in three seconds.
A tie that a query's `limit` cuts would still have favoured low ids. If sharing is wanted, it should be a parameter of `RRF`.

## Every fused row has every score

A row that only the keywords found lacked the distance that the other query computed, which left holes for a caller's reranker.
Computing after the fusion would do the least work. But the fusion happens as the reply is written, so that needs one more step on followers, spread namespaces and queries across namespaces.
Instead the parser gives each query the scores and distances of all. That computes them for some rows that the fusion drops, and works everywhere with no new message. Highlights are not shared, since they depend on their query's ranking.

## `f16` rows take 16 bits in the log

The log held every vector as `f32`s, so an `f16` row was as large there as any. Documents are packed, which freezes their types. So the new form takes those vectors out of the rows, and stores them before the entry, whose claim must stay last.
A row of 768 dimensions now takes 3,116 bytes of log in its two copies, where an `f32` one takes 6,182.
Choosing by value, for any vector whose numbers fit, would also halve small integers. It was left, since it makes the log's size depend on the data.

## Listing operations is not built

A copy's token is sealed and carries the copy, so nothing in the bucket lists them. An empty list would be false. The call now says that it is not built.

## What the code assumes of stores

| Assumption | Found |
|---|---|
| Azure puts `x-ms-delete-type-permanent: false` in a batch's reply | Supported, at second hand. Other projects quote its reference, whose sample of a batch has the header in each part, as `true`. One has recorded `false` from a single deletion under soft delete. No batch with `false` was found |
| R2 answers `NotImplemented` to a read of a version | Not confirmed. Reports show that code for other calls and headers that R2 lacks, and none for this one. If it answers otherwise, no purge is called done there, which is the safe side |
| SeaweedFS lists a hidden folder from inside | `a_name_whose_folders_seaweedfs_hides_is_swept` tests it against SeaweedFS itself |
