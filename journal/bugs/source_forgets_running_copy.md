# A change of the destination's settings made the source forget a running copy

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_source_keeps_its_copy_whatever_else_becomes_of_the_empty_destination` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

An independent tester of holds set the retention of an empty destination during a copy, deleted and purged the source,
and killed the node. The resend got a 404, and the rows were gone.

## Cause

The source took any rise of the destination's generation for the end of the copy. Settings, a creation and a deletion
raise it too.

## Fix

A head notes the generation that the latest copy into it began. Only that ends a source's record, and only that is in a
copy's id.

## Cost

Heads have the field `last_copy`, under `format-7`. Until that is on, the old rule holds.
