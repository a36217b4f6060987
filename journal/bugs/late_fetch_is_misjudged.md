# The guard against late fetches refused harmless ones, and passed harmful ones after a restart

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of that guard
- **Test:** `late_fetches_that_add_attributes_are_applied_beside_each_other_and_beside_changes_of_settings`, `a_late_fetch_does_not_undo_a_change_of_the_attribute_that_it_changes`, `a_restart_fails_no_late_write_whose_sdk_is_still_within_its_timeout`, `after_a_restart_a_late_fetch_goes_by_its_own_timeout`, `a_late_fetch_lifts_no_later_hold_whoever_owns_the_namespace_by_then`

## How it showed

- `busy_event_loop_gets_final_503`: with no fault, an event loop was blocked for 6 s. Seven of eight writes of different rows, each with a new attribute, got a final 503.
- `gathered_writes_get_final_503`: so did a burst of 8,000 writes, with new attributes or at an orderly stop of the owner.
- `late_fetch_after_restart_undoes`: after the owner's restart, a late fetch brought back a deleted row, and lifted a later hold.

## Cause

The whole schema counted as one row, and a change of settings as one of every row. A new owner forgave its predecessor's first 5 s whatever the SDK's timeout, and dated that one's last change by a stamp which settings do not move.

## Fix

Each attribute counts by itself, and rows and settings are judged apart. The owner is told the timeout. For a late change of settings it goes by the last receipt that it has inherited.

## Cost

A held write whose call failed before its timeout can undo what an earlier owner did within that timeout. After a change of owner, a late change of settings is refused if the earlier owner answered anything once the call could have been given up. A deletion by filter that matched nothing still does not stop a late upsert, which undoes no change.
