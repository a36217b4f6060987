# Five minutes of nodes dying for another reason can set a sound namespace aside

- **Status:** open
- **Harm:** lost service
- **Test:** `a_namespace_is_served_a_minute_after_nodes_have_long_kept_dying_of_something_else` in `testing/simulation/tests/scenarios/containment.rs`
- **Left:** If for five minutes every node that opens a namespace is killed before it has finished, the namespace answers 503 for minutes after the killing has stopped. Nothing is lost.

## How it showed

It was suspected, and then staged. Every process was killed every few seconds for six minutes, while reads of the log hung. A minute after both had ended, the namespace was still set aside.
The simulation's random long faults have not reached it: one process that lives to try twice starts the count afresh.

## Cause

A process that dies cannot say why. [Five minutes of unfinished openings](../../crates/storage/src/failed_opens.rs) by ever new processes count as proof, and the first pause is about as long.

## What was considered

No fix was built. Ending the pause when a node dies during it, as is done for jobs, would let two deadly namespaces acquit each other, and kill nodes for ever.

A better way may be to start with a pause of 20 s, and to double it only after one process has held the namespace through a whole pause. That needs one more field in the head, and a deadly namespace would kill about four more nodes.
