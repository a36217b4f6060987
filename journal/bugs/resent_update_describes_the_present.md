# The resend of a keyed update of a schema or of settings did not get its first answer

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_resent_update_gets_its_first_answer_after_its_namespace_is_deleted` in `testing/simulation/tests/scenarios/read_only.rs`; `every_kind_of_update_repeats_its_first_reply_under_a_new_owner_and_after_a_deletion`, `the_kept_replies_to_updates_count_against_the_backlog`, `an_update_without_a_key_that_races_a_deletion_gets_a_definite_answer`, `of_two_changes_of_purging_that_race_the_later_ones_reply_shows_both` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`

## How it showed

[Each kind of change was sent twice under one key](../first-cases.md#variations), with other changes between. A `PATCH` of `read_only` got a 200, the hold was lifted and the namespace deleted,
and the resend got "the write may or may not have been applied". Updates of the schema and of pinning did the same. Writes, copies and deletions got their first status.
[Promise W5](../../testing/promises.md#writes) says that a resend gets the first answer, across the namespace's deletion.

The check from outside found the same cause without any resend. An update with no key that raced a deletion got "may or may not" in 22 of 50 tries.

## Cause

The reply to such an update is the whole schema, metadata or state of purging. A receipt kept only that the update had succeeded, so the reply was made again from the owner's state, and a deleted namespace has none.

## Fix

The [description](../../crates/namespace/src/receipts/descriptions.rs) is now made before the update is saved: by the sequencer for a schema, and while writes are paused for settings and purging.
If the update has a key, it is saved in a second receipt, in the same entry or object as the first, and expires with it. The first reply and every repeat are made from it. An empty `PATCH` of the metadata with a key counts as an update too.

The second receipt is of the existing kind `Encrypted`, under another hash of the key, so `f357e41` reads it and never looks it up. An update that such a build answered has no description, and its resend is answered as before.

## Cost

A keyed update stores its namespace's whole schema for five minutes, which for 1,000 long names is over 100 KB. That counts against the memory for receipts. If it goes into the log, what is over 1 KiB
counts against the backlog too, so such an update can get a 429. A description has the names of attributes. It is encrypted under the key, and outlives a deletion as other receipts do.
A change of the purging that changes nothing pauses writes until any swap of the head that is under way has ended.

## What failed

Two shorter ways were weighed, and not built. A 404 would tell a client whose first reply was lost that its update never happened. A 200 with an empty description would be a wrong answer.

## Attempts to break it

Its author sent seven updates twice each, and compared whole replies after more writes, a takeover, a deletion and another takeover.
Each test was seen to fail with its part of the fix switched off. The race with a deletion was run again on real processes, and all 200 updates got a definite answer.

A seed with a planted bug then showed a panic in the fix: an entry held more than had been reserved. It went away when descriptions were not counted. Reading found one way for that to happen. An update that changes nothing
reaches the sequencer just after a deletion, and so takes no room for its description. A write in the same group then creates the namespace again. The room is now always taken, which
`a_description_that_finds_its_namespace_deleted_takes_room_only_if_it_is_logged` checks. Someone else saw that test fail without the change. The seed passes on a later build, on which it may draw another run.

Someone else broke it in the simulation. The state of purging was read before writes were paused, so of two changes that raced, neither reply showed the other, which fits no order of the two.
It is now read within the pause. The test failed before that, and passes now. On real processes, 15 such races had not shown it.
There, 64 updates of a wide schema and its branch were compared with the next GET. They differed only where the update's own receipt had since made the index's status `updating`, and where a repeat with a retry count was told
"may or may not". By reading, a description holds names of attributes and counts, and no id or value that a purge would have to remove.

A third person looked for a deadlock in that last change. By reading, it takes the pause and then the head's lock, in the same order as the swap does. On real processes, 130 purges and changes of their deadline, with and without keys,
raced with writes and 30 deletions. Each got a 200 or a 404 within five seconds, each reply had the deadline that it had set, and no write to the busy namespace failed.
