# After an outage, small nodes read logs without end

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of overload
- **Test:** `a_small_node_makes_its_claims_take_turns` in `testing/simulation/tests/scenarios/overloads.rs`

## How it showed

Nodes of 256 MiB got thousands of background copies around an outage. Minutes later, in some runs, they still made 9,000
reads of logs a second, and were short of memory.

## Cause

By reading, nothing bounded the claims in progress. They gave way after their swap, and each attempt left one more epoch
to read.

## Fix

Claims take turns before their swap, by the node's memory and the epochs that they must read. In one run with only that,
the reads were gone, but the nodes stayed short of memory. Once the start of a background copy also had to be judged by
its owner, the script passed, in one run.

## Cost

A node of 256 MiB makes 40 claims at once, and larger ones more. One tenant gets half of those.
