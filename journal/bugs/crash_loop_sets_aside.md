# Five minutes of nodes dying for another reason set a sound namespace aside for minutes more

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_namespace_is_served_a_minute_after_nodes_have_long_kept_dying_of_something_else` in `testing/simulation/tests/scenarios/containment.rs`

## How it showed

It was suspected, and then staged. Every process was killed every few seconds for six minutes, while reads of the log hung. A minute after both had ended, the namespace was still set aside.
The simulation's random long faults have not reached it: one process that lives to try twice starts the count afresh.

## Cause

A process that dies cannot say why. [Five minutes of unfinished openings](../../crates/storage/src/head/failed_opens.rs) by ever new processes counted as proof, and the first pause was about as long.

## Fix

The first pause is 34-56 s, and each try about doubles it as before. But only a process that has itself lived as long as the pause, or five minutes, makes a try.
So while nodes keep dying without the namespace, nobody tries it and its pause does not grow. The head has no new field.

## Cost

A deadly namespace kills about three more nodes before its pause reaches five minutes. A node that has just started waits up to five minutes before it tries a namespace that has long been set aside.
Nodes that live through a pause and are then killed during their first try still look as if the namespace had killed them, and each such death doubles the pause.

## What was considered

Ending the pause when a node dies during it, as is done for jobs, would let two deadly namespaces acquit each other, and kill nodes for ever.
A short first pause alone would be over before a supervisor that backs off had restarted a lone node, which would then die at once, every time.

## Attempts to break it

Only by its author. Every node was replaced every 20, 45, 70 or 130 s for 25 minutes while reads of the log hung, under eight seeds each. A read was always answered a minute later.

Someone else then read `failed_opens.rs`, with wrong clocks, restarts during a pause and more than sixteen processes in mind, and found nothing. They ran only its existing scenarios.
