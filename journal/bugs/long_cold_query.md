# An idle node never answers a query that needs over 12 seconds of reading

- **Status:** open
- **Harm:** lost service
- **Test:** `an_idle_node_answers_a_query_whose_reads_take_twenty_seconds` in `testing/simulation/tests/scenarios/links.rs`
- **Left:** A query gets a 503 after 12 s however well it is advancing, and so does each resend if the namespace's index does not fit the caches. With five million rows, a sixth page of `ANN` or eight searches in one request can take that long. `an_idle_node_answers_a_query_whose_reads_take_twenty_seconds` is expected to fail.

## How it showed

A node had 16 MiB of cache and no disk, the bucket took 20 to 100 ms, and the machine was heavily loaded. One search of 5.4 million rows of 33 dimensions took 3 to 4 s, and its second page 7 s.
Its sixth page, twice, and a request of eight searches got a 503 after 12 s.

## Cause

The limit is old. But a search now reads [the codes of every matching row](starting_effort.md), and a page takes [up to five searches](paging.md). The router cannot tell an owner that is advancing from one that hangs.

## Fix

None was tried. A longer limit would only move the size at which this begins, and would hold every query that long when an owner hangs. The owner should tell the router that a query is advancing, and a page's searches should share one pass over the codes.
Until then, give a node enough memory or disk for the indexes that are in use.

## Cost

None.
