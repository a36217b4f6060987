# A copy of a load's beginning took the load from its client

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of clients, and one of clients' records (`resent_begin_ends_its_load`)
- **Test:** `a_copy_of_a_beginning_gets_the_same_load_and_takes_none_from_a_later_run` in `testing/simulation/tests/scenarios/load_conditions.rs`

## How it showed

A second arrival of one `begin` with a label, under one key, got a new id that nobody heard of. The first id was then not known.

## Cause

Only the commit had an identity, so the copy passed for a later run.

## Fix

The owner keeps each load's key, also once it has ended, and gives a copy the same load or its refusal.

Making the id from the key was proposed, and rejected. After a takeover a late copy would make a load with the client's id and a newer `since`, and the client's parts could then undo a write. As it is, a copy that reaches a later owner can still cost the client one more beginning.

## Cost

None.
