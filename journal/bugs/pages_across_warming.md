# Two ANN pages by offset can share or skip a row if only one of them finds a sieve in memory

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_page_is_the_same_whichever_blocks_are_in_memory` in `crates/vector/src/tests/paging.rs`

## How it showed

By reading, while [the sieve](../sieve.md#pages) was given its part in a row's standing. On 41,769 rows of noise in 128 dimensions, the first 100 rows with and without the sieve differed, in a row or in its place, for 16 of 500 queries.
Pages differ only if such a row crosses from one to another.

It needs a segment that has a sieve, and a namespace that is warmed or evicted between two pages, or two replicas of which one has it in memory. `e61725e3` had no sieve, and [kept this promise](paging.md).

## Cause

A row whose signs err far stands later than its distance would put it. A search that lacks the signs cannot know that, and ranks the row by its distance and its code.

The plan looked at the cache too: it spared the query's home cluster the sieve only if the first tile was in memory.

## Fix

A row's floor is now worked out from its full vector and its centroid's code, by the steps that built its tile. No search reads a tile for it, so warm and cold searches run the same code, and no plan asks whether a tile is in memory.
If the centroid has left memory since the plan was made, it is fetched in the same round as the vector.

That needed signs that are measured from the *coded* centroid, which [had been unsound](../sieve.md#the-options): a code's errors follow the rotation. So signs are now taken after a second, independent rotation.
That also removed each cluster's margin, and lets short vectors have [more planes than dimensions](../vector-stage.md).

| Other option | Against it |
|---|---|
| A cold search fetches the sieve | It reads 16 to 64 bytes more for every row, beside codes of 40 to 104 |
| Store each row's signs and bound beside its full vector too | It adds up to 70 bytes a row, and a second copy that must agree with the first |
| Take signs of the point, and not of its residual | No centroid is needed, but by an estimate real text would read 1.8 times the planes |

It changes the format, behind `format-6`. The sieves of `49a829ce` cannot give a cold search their floors, so they are no longer read. Those segments are searched by their codes until they are merged.
