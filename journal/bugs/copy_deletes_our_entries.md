# The deleted head and floor of an unadopted copy got our entries collected

- **Status:** fixed
- **Harm:** lost data
- **Test:** `the_deleted_head_and_floor_of_an_unadopted_copy_get_no_entry_collected` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`

## How it showed

It came with the fix to [deletion_misses_foreign_entry](deletion_misses_foreign_entry.md), whose author pointed it out. In the simulation, a copy of the bucket ran without being adopted, and wrote and deleted a namespace.
Its head and floor were put over those of our namespace of that name. A sweep then collected our acknowledged entries.

## Cause

A deletion excused every foreign entry beneath it in a cluster of the same id. That id is a digest of the roster's secret, which such a copy shares.

## Fix

The head that deletes also records its process's pulse and that pulse's count. The deletion excuses nothing unless this store has the pulse at that count or beyond, or has recorded it in `roster-retired`.
A process that started on the copy has no pulse here, and one that ran on after the copy was made has a lower count in the copy.

The test failed without the fix, and passes with it. It has both cases, and replaces the object under `names/` too.

The test also showed a gap in the guide's repair. The wrong head's owner had sealed the epoch beyond our last entry, so `verify` missed an entry that was never written. The guide now says to move that seal out, and the test does so.

## Cost

A deleted head has two more numbers. A listing that meets a foreign entry beneath it makes up to two more GETs. A process that stops in good order deletes its pulse, and its deletions then [excuse nothing](deletion_misses_foreign_entry.md).

## Attempts to break it

By reading, a copy that has the deleting process's pulse as it was in the second of the deletion still passes for the original, like [any copy that is exactly current](endpoint_leads_to_copy.md).
Its author tried a copy that shares our claim, and found [entries_behind_a_copys_seal](entries_behind_a_copys_seal.md). Someone else read the fix. The pulse is consulted only beneath a foreign entry, so it cannot stop a sound namespace.
