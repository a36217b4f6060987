# A long request other than a query or a write was charged for its length alone

- **Status:** fixed
- **Harm:** lost service
- **Test:** `no_request_but_a_write_may_be_longer_than_a_query` in `testing/simulation/tests/scenarios/bodies.rs`

## How it showed

A request to measure recall had a filter of 16 MB, and 17 MB of spaces. It was charged 33 MB and took over 250. Six keys took a node of 1 GiB to 964 MiB, and did not kill it in three tries.

## Cause

A body of over 16 MiB was charged only its length, because a query of that size is refused unread. The other requests had no such limit.

## Fix

Every request but a write has the limit of a query.

## Cost

A schema, or a request to measure recall, of over 16 MiB gets a 413.

## Attempts to break it

The test fails with the fix undone. The first cases now get a 413, and six at once took the node to at most 230 MiB.
