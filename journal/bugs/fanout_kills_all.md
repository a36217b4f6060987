# A query across namespaces that could crash a node would crash them all

- **Status:** open
- **Harm:** crash or hang
- **Found by:** a reader of the code
- **Test:** Expected to fail: `a_query_across_namespaces_reaches_no_third_node_before_any_has_survived_it` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** All of it. Such a query goes to all of its owners at once.

## How it showed

It has not, since no such query is known. In the test, over two nodes work on a query before any has finished a part.
A query to a spread namespace is alike.

## Cause

The [guard against deadly requests](deadly_request.md) counts deaths between one attempt and the next. The parts of a query
all go at once.

## What failed

Three ways to stretch the guard were thought through, and none was built:

- A note for each part stops only a resend. The first attempt has reached every node by then.
- To send the rest once one part has been answered would pass the test, at one more round for every query. But a node can
  die of its own part alone, or of a later step, so an empty namespace would vouch for a deadly query.
- To lose at most two, a query must be on only two nodes at a time, since any that have it may die before the first death
  is known. That takes a round for each pair of nodes, and ends the point of spreading a namespace.
