# `freshet verify` said nothing of a lost floor, or of a lost or corrupt object under `names/`

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `verify_names_a_lost_floor_and_a_lost_or_corrupt_note_of_the_name` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

A check of promise T3 by hand deleted a live namespace's floor, and `verify` said only `sound`. It named a corrupt floor, though. Without a floor, it cannot see that the log's last entries are lost, so an operator needs to be told.

## Cause

Earlier builds wrote no floors, so a missing one passed for that. The object under `names/` was never read.

## Fix

If the head shows that there has been a floor, `verify` names either object, and says `sound, but unguarded`.

It does not count them as damage, and still succeeds. They hold no data and fail no request, and the guide's repair has the operator delete the floor and then wait for `verify` to pass.

The test reads a new field, so it cannot run without the fix. On real processes, a lost floor and a corrupt note each passed in silence before, and are named now.

## Cost

`verify` makes two more GETs for each namespace.

## Attempts to break it

A head that was last saved before its first floor does not show that there was one, and nothing is said of it.

Someone else looked for false alarms on real processes, and saw none. They ran `verify` on live, deleted, recreated, branched and copied namespaces of `2dae3d4` and `f357e41`: before and after an upgrade, after a handover, on a backup, and after its adoption.
A floor and a note that they then deleted were both named. The next owner wrote the floor anew, but not the note, which only a claim that finds no floor does. So that namespace stayed `sound, but unguarded`.
