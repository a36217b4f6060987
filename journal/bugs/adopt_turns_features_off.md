# The repair of an old roster turned features off, and so undo

- **Status:** fixed
- **Harm:** lost data
- **Test:** `adopting_an_old_roster_turns_no_feature_off_and_no_other_on` in `crates/freshet/tests/cluster/older_bucket.rs`

## How it showed

An independent tester of upgrades and repairs put back a roster from before `format-6`, and ran `adopt --force`. A later
deletion could not be undone.

## Cause

Only the roster recorded features, and adoption kept those of the old one.

## Fix

The roster's floor records them too, and adoption adds those and all that any head requires. Turning every feature on,
as for a lost roster, would have ended the chance to roll back. A feature that neither the floor nor a head has yet
recorded is still lost with the roster.
