# Stuck namespaces can get their key's other queries across namespaces refused

- **Status:** partly fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `queries_that_wait_for_one_stuck_namespace_leave_turns_to_their_keys_others` in `crates/freshet/tests/cluster/backpressure.rs`
- **Left:** If over a hundred are stuck, their steps still take every turn, as a tester of the fix found (many_stuck_namespaces_refuse_searches). `queries_that_wait_for_many_stuck_namespaces_leave_turns_too` is expected to fail.

## How it showed

Ten clients searched 200 namespaces, of which one could not be opened. Half of the key's searches of two others got a 429.

## Cause

It came from [a fix](overloaded_fanouts_all_fail.md). A query kept its 128 turns while it waited 10 s for one step.

## Fix

After half a second with no reply, a query keeps only the turns of its steps in flight.

## Cost

If such a query goes on, its later steps are bounded by memory alone.
