# A paused process stopped all writes to a shared folder

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_paused_writer_holds_up_nobody_and_overwrites_nothing_when_it_wakes` in `crates/bucket/src/folder_store/tests.rs`

## How it showed

Three processes shared a folder, and one was paused while it held the lock of `floors/`. 40 s later none of 90 namespaces took a write, though it had owned only 30.

## Cause

A conditional write locked the whole folder of its key, and all floors lie in one. So do all heads. No eviction takes a lock away.

## Fix

A lock for each key would still have stopped one namespace, or with the roster every eviction. Numbered versions need no lock, but are another layout, which the last release could not share.

A writer takes effect by renaming its partial file. So whoever removes that file has fenced it, however long it sleeps. [Each replacement](../../crates/bucket/src/folder_store/turns.rs) moves its file into `.claims`, removes all other claims on its key, and only then tests its precondition.
Locks now only spare writers each other's claims, and one that is held for a quarter of a second is passed over. A creation is a rename that fails if the name exists.

The folder is still locked, but shared, which keeps out a process of the last release. Until all are upgraded, a pause can therefore still stop those, and theirs the others. Archives are locked as before.

A removal cannot be revoked in that way, so it is never passed over. A process that is paused in one holds up replacements of the key that it is removing, and one that is paused in a replacement holds up that key's removal.

## Cost

A replacement takes one more rename, and reads a folder that is nearly always empty. It takes no more syncs.
