# Under an old head and floor, `verify` passed and a sweep deleted a load's only segment

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of stored data and a bad store
- **Test:** `a_head_and_floor_from_before_a_load_are_ruled_out_and_get_none_of_it_collected` in `testing/simulation/tests/scenarios/replacements.rs`

## How it showed

The head and the floor from before a load were put back. `verify` said `sound`, a query got a 200 with no rows, and two seconds later the load's segment was gone.

## Cause

An object's id says only how far the log had come. A load writes no entry, so its segments looked like those of one that was abandoned. The same went for a copy and an undeletion.

## Fix

Under `format-9` such a change stores an empty note after its swap, and before it is acknowledged. The key names the epoch and the revision. A head rules that out if it has not reached the revision, or reached it under another claim.

An empty log entry was proposed. It would be folded and collected, after which nothing newer is left. A count of generations in the key would be passed by the first deletion on top of the old head.
If the owner dies between the swap and the note, a resend is acknowledged with no note, and that one change is as exposed as before.

## Cost

One more PUT for each copy, load and undeletion, beside the floor's, and one tiny object while those contents last.
