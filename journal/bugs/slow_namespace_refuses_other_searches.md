# Stuck namespaces got their key's other queries across namespaces refused

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `queries_that_wait_for_one_stuck_namespace_leave_turns_to_their_keys_others`, `queries_that_wait_for_many_stuck_namespaces_leave_turns_too` in `crates/freshet/tests/cluster/backpressure.rs`

## How it showed

Ten clients searched 200 namespaces, of which one could not be opened. Half of the key's searches of two others got a 429.

## Cause

It came from [a fix](overloaded_fanouts_all_fail.md). A query kept its 128 turns while it waited 10 s for one step.

## Fix

After half a second with no reply, a query gives its turns back. Its steps in flight count against a second bound, of
4,096 for each key. To keep the turns of just those steps was not enough if over a hundred namespaces were stuck
(many_stuck_namespaces_refuse_searches).

## Cost

If such a query goes on, its later steps are bounded by memory alone. A key with 40 of the widest queries stalled on one
node still gets 429s there.
