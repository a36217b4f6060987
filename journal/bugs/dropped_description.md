# After a small node had deleted a namespace, a resent update was answered with the schema of the next one

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `an_update_whose_answer_did_not_fit_is_not_answered_with_the_schema_of_a_new_namespace` in `testing/simulation/tests/scenarios/damage/forgotten.rs`

## How it showed

A reviewer of [the fix that bounded a deletion's receipts](deletion_outgrows_node.md) found it by reading, and then in the simulation. A keyed update added an attribute. The namespace was damaged, deleted by a node with little room for receipts,
and written again. The resend of the update got a 200, with the schema of the new namespace, which lacked that attribute.

## Cause

A keyed update leaves two receipts: a small one with its outcome, and a large one with its description. The deletion kept the first and dropped the second. That looks like the receipt of an earlier build, for which the present state is described.

## Fix

The deletion keeps an empty receipt in place of the description. A resend that finds it is told that its outcome is unknown. The test was seen to fail without the fix, and to pass with it.

## Cost

One more small receipt for each such update. An earlier build ignores it, and answers as it did.

## Attempts to break it

None yet by anyone else.

An independent tester sent 1,980 such resends to real processes, and none was answered wrongly. On `ae91e24a`, 310 of 330 were.
