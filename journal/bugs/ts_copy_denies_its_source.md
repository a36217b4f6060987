# After a client hangs up during a copy's swap, a later copy can get a 404 for a source that exists

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of resends
- **Test:** `a_copy_whose_client_hung_up_during_the_swap_does_not_hide_the_next_source_of_that_name` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

A copy through the TypeScript SDK lost its connection during the swap, and was made all the same. Both namespaces were
then deleted, and the source was filled again. New copies got a 404 for the source, which answered queries. That was
still so after 75 s. An earlier build did not do this.

The tested build deferred every change from JavaScript, so every new call met it. Those are no longer all deferred.

## Cause

`swap_in` clears the destination's `Progress` only if its request is still there when the swap ends, but the swap runs in
a task of its own. So `taken_for` and `life` stay. A like request that shows itself as a resend is then held to that life
of the source, by the rule from [resend_copies_the_successor](resend_copies_the_successor.md).

## Fix

The life is now kept with the id of its copy, and binds only a request with that id. A swap that succeeds changes the ids of later copies, whether or not its request is still there.
