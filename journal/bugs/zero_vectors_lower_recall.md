# Recall fell below 0.9 when most of a segment's vectors were zero

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `recall_holds_when_most_vectors_are_zero` in `crates/vector/src/tests/recall.rs`

## How it showed

An independent tester tried new kinds of data. One had vectors of zeros, which applications store for rows that are not yet embedded. This was the recall at top 10 by cosine, among random vectors:

| Share of zeros | 128 dimensions | 768 |
|---|--:|--:|
| 60% | 0.97 | 0.95 |
| 90% | 0.86 | 0.79 |

Copies of any other vector did no harm.

## Cause

A search allows for 2.5 standard deviations of a code's error, which it takes from the segment's mean. If most vectors are zero, so is their centroid, exactly. Their codes then have no error, and they
still counted in that mean. With nine in ten, the other rows were allowed 0.25 deviations.

## Fix

After the rotation, a row's expected error depends only on the code's width and dimensions. Opening a segment raises the stored mean to just under that, which leaves ordinary data as it was.
Leaving such rows out of the mean would have mended only the segments that are built from now on.
