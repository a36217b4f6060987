# A query across namespaces that could crash a node would crash them all

- **Status:** open
- **Harm:** crash or hang
- **Found by:** a reader of the code
- **Test:** `a_query_across_namespaces_reaches_no_third_node_before_any_has_survived_it` in `testing/simulation/tests/scenarios/deadly_requests.rs`
- **Left:** All of it.

## How it showed

It has not, since no such query is known. In the test, over two nodes work on a query before any has finished a part.
A query to a spread namespace is alike.

## Cause

The [guard against deadly requests](deadly_request.md) counts deaths between one attempt and the next. The parts of a query
all go at once.

## Fix

None was tried. A node can die of its own part alone, so one that has survived vouches for no other. To lose at most two, a
query could be on only two nodes at a time, and would take a round for each pair.
