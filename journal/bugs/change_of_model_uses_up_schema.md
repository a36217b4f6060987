# The recipe for a change of model could use up all 4,096 attributes

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients
- **Test:** `a_writer_that_still_sends_a_dropped_vector_cannot_use_up_the_schema` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

Old writers added a dropped vector again as a `[]float`, and new ones dropped it. In the end no attribute could be added, and a query across namespaces got a 400.

## Cause

A dropped vector lost its name, and numbers are never reused. The joint schema also counted the dropped attributes of its first namespace.

## Fix

A dropped vector keeps its name in the schema, and a row that has it is refused until it is declared again. One name can be a vector eight times. The joint schema counts only live attributes.
