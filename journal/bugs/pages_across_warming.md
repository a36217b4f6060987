# Two ANN pages by offset can share or skip a row if only one of them finds a sieve in memory

- **Status:** open
- **Harm:** wrong answer
- **Test:** `an_answer_is_the_same_whether_or_not_its_sieve_is_in_memory` in `crates/vector/src/tests/paging.rs`

## How it showed

By reading, while [the sieve](../sieve.md#pages) was given its part in a row's standing. On 41,769 rows of noise in 128 dimensions, the first 100 rows with and without the sieve differed, in a row or in its place, for 16 of 500 queries.
Pages differ only if such a row crosses from one to another.

It needs a segment that has a sieve, and a namespace that is warmed or evicted between two pages, or two replicas of which one has it in memory. `e61725e3` had no sieve, and [kept this promise](paging.md).

## Cause

A row whose signs err far stands later than its distance would put it. A search that lacks the signs cannot know that, and ranks the row by its distance and its code.

## What could fix it

None of these was built.

| Option | Against it |
|---|---|
| A cold search fetches the sieve | It reads 16 to 64 bytes more for every row, beside codes of 40 to 104 |
| Work a row's signs out from its full vector | They are measured from the uncoded centroid, which is not stored, and the bundle's bound is in the tile |
| Store each row's signs and bound beside its full vector too | It changes the format, and adds up to 70 bytes a row. This seems the best |

[A cursor](../cursor.md) repeats no row, whatever is cached.
