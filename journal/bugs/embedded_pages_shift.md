# Pages of a search by text could overlap or leave a gap

- **Status:** partly fixed
- **Harm:** wrong answer
- **Found by:** reading the manual against its promise on pages
- **Test:** `the_pages_of_a_search_by_text_fit_together_though_the_model_is_inexact` in `testing/simulation/tests/scenarios/across.rs`
- **Left:** the vector is only in one node's memory, so pages can still shift across a fault: `the_pages_of_a_search_by_text_fit_together_though_the_nodes_are_replaced`

## How it showed

The manual admitted it: many models do not give the same numbers twice, so rows that nearly tie changed places between pages.

## Cause

Each page calls the model again.

## Fix

Each text has a node, chosen by a hash, that remembers the first vector which it is shown. A query calls its model as before, and then takes that vector if the two differ by under 1% of their length.

| Option | Verdict |
|---|---|
| Return the vector, for the client to send with later pages | Exact, but no present program would do it |
| Round the model's numbers | Some number of a thousand always lies on an edge |
| A cache on the node that has the client | A load balancer sends the next page elsewhere |
| A shared cache in place of the model's call | It would serve an old model's vectors after the operator has changed it, and change what a query is billed |
| Store the vector in the bucket | Survives every fault, but adds a round trip and a PUT to each search, and an object to erase |

## Cost

One call between nodes for each text, which is given up after 250 ms, and 8 MiB on each node. The memory is not durable: pages can still shift if that node goes or is slow, if the members change, if thousands of other texts come between two pages, or during an upgrade. The call was not timed.
