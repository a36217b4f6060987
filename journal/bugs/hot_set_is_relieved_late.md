# When the hot set moves, queries are refused for over three seconds

- **Status:** partly fixed
- **Harm:** lost service
- **Test:** `a_hot_set_that_moves_is_relieved_within_three_seconds` in `testing/simulation/tests/scenarios/hot_sets.rs`
- **Left:** The last refusal comes after 3.1 s, and 4% of the first six seconds' queries are refused. The aim is 3 s and 0.1%.

## How it showed

On twelve nodes at 60% of their capacity, one node stayed full after a move of the hot set, and 8-20% of queries were refused for as long as anyone watched.

## Cause

Refused queries did not count as demand. [They do now](../hot-sets.md), but followers take about 1.5 s to be called for and get ready, and an owner begins to refuse within half a second.
A middling namespace on the same node lacks less, and so takes longer to pay for its follower.
