# An older head, or another namespace's, was served as current, and a sweep deleted the newer segments

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `an_older_head_is_damage`, `another_namespaces_head_is_damage`, `a_deletion_cannot_be_undone_by_an_older_head_from_the_moment_that_it_is_acknowledged` in `testing/simulation/tests/scenarios/damage/heads.rs`; `an_older_builds_head_that_is_lost_or_misplaced_gives_errors_until_it_is_put_back` in `crates/freshet/tests/cluster/older_bucket.rs`
- **Left:** A head that goes back together with its floor, or whose floor is lost or was never written, is still believed: `an_older_head_is_noticed_even_beside_its_own_floor`.

## How it showed

After a repair from a backup, queries got a 200 from old state, and the newer segments were then collected. With another namespace's head, some got that tenant's rows from the node's cache.

## Cause

Nothing but the head recorded how far a namespace had come, and a head did not say whose it was. The block cache was shared by all namespaces.

## Fix

Each namespace has a *floor*, an object that holds the revision of a saved head and how far the log was applied. Claims, followers and `verify` refuse a head that falls short of it.
The owner raises it by compare-and-swap, so a late write cannot lower it. It waits for that before it deletes anything, and before it acknowledges its first entry, a deletion, a copy or a change of settings.
Heads, floors, entries, seals and checkpoints say whose they are, and the block cache is keyed by namespace.

Both cases that first showed it now pass.

**What remains cannot be noticed.** With the head, the floor and the log as they were before a write, the newer segment is one of the owner's epoch that no head names. An indexer that dies before its result is published leaves just that, and it must be collected.
A namespace of an earlier build has no floor until this build first opens it, and its head does not say whose it is. Another's head is then noticed only if it names a segment.

## Cost

A claim makes one more GET beside that of the head, and a GET and a PUT afterwards. A probe makes one more GET. An owner makes at most one more PUT a second, besides those that are waited for.
A deletion, a copy and a change of settings take one more round trip. Each name that was ever claimed has one more small object. A namespace and its branch no longer share blocks that are cached singly.

## Attempts to break it

The head of a namespace of the same name [in another cluster](head_of_another_cluster.md) was believed. By reading, a backup that is made as the guide says, with every process stopped, cannot hold a floor that is newer than its head.
