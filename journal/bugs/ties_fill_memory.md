# One query for ten rows killed a node, if millions tied for the last place

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `rows_that_tie_for_the_last_place_take_little_and_are_charged` and `a_search_among_equal_vectors_stops_before_it_takes_more_than_it_may` in `crates/search/tests/search/memory.rs`

## How it showed

Eight million rows had the same one word. A keyword search for it, from a key that can only read, took a node of 1 GiB past its memory. So did a score that was a filter, and a vector search among eight million equal vectors.

## Cause

Ties go to the lower id, so every tied row is kept until the ids are known, and nothing counted those. Since [long_integers_tie](long_integers_tie.md) each took 56 bytes under a score, and was held twice.

## Fix

Under a score, a tied row is kept as a number of four bytes, and charged. A vector search charges a long shortlist, a long list of measured rows, and the tied rows beyond its page.

## Cost

A search gets a 413 or a 429 if its ties do not fit its key's share. By their charges, a node of 1 GiB has room for about 20 million under a score, and for about a million equal vectors.

## Attempts to break it

[The second search](../deadly-requests.md), by someone else, ran the first cases again on real processes. Tied scores were answered rightly, and sixteen at once took a node of 1 GiB to 178 MiB. `ANN` among the equal vectors got a 413.
Sixteen `kNN` queries among them still killed the node, [for another reason](pinned_blocks_fill_memory.md). The charge for ties also [outlasted its search](long_scores_refused.md).
