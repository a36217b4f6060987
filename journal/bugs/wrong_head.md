# An older head, or another namespace's, was served as current, and a sweep deleted the newer segments

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `an_older_head_is_damage`, `another_namespaces_head_is_damage`, `a_deletion_cannot_be_undone_by_an_older_head_from_the_moment_that_it_is_acknowledged` in `testing/simulation/tests/scenarios/damage/heads.rs`; `an_older_builds_head_that_is_lost_or_misplaced_gives_errors_until_it_is_put_back` in `crates/freshet/tests/cluster/older_bucket.rs`; `an_older_head_whose_floor_is_lost_is_damage`, `an_older_head_whose_floor_is_lost_is_shown_up_by_a_later_owners_log` and `verify_and_a_sweep_notice_an_older_head_beside_its_own_floor_and_nothing_newer_is_collected` in the first file; `the_guide_gets_back_both_the_old_rows_and_those_written_on_top_of_a_wrong_head` in `testing/simulation/tests/scenarios/damage/recovery.rs`; `after_a_full_stop_the_very_first_request_is_refused`, `a_running_cluster_notices_seconds_after_the_first_request` and `no_follower_stands_in_for_the_owner_of_a_head_that_was_put_back` in `testing/simulation/tests/scenarios/damage/put_back.rs`. Expected to fail: `a_running_cluster_never_answers_from_a_head_that_was_put_back_with_its_floor` in `testing/simulation/tests/scenarios/damage/put_back.rs`
- **Left:** A head that is put back with its floor while the cluster runs is believed until the next claim's listing has come back, normally in a second or two. After a full stop, that is so only while a listing takes over 5 s. It then gives errors. The newer segments are kept, and so is what was written meanwhile. If no newer object is left, nothing can notice.

## How it showed

After a repair from a backup, queries got a 200 from old state, and the newer segments were then collected. With another namespace's head, some got that tenant's rows from the node's cache.

## Cause

Nothing but the head recorded how far a namespace had come, and a head did not say whose it was. The block cache was shared by all namespaces.

## Fix

Each namespace has a *floor*, an object that holds the revision of a saved head and how far the log was applied. Claims, followers and `verify` refuse a head that falls short of it.
The owner raises it by compare-and-swap, so a late write cannot lower it. It waits for that before it deletes anything, and before it acknowledges its first entry, a deletion, a copy or a change of settings.
Heads, floors, entries, seals and checkpoints say whose they are, and the block cache is keyed by namespace.

Both cases that first showed it now pass.

An earlier argument said that nothing could tell the newer segment from the output of an indexer that died. That was wrong: such an output's entries are still in the log.
So the id of each object now holds its [claim's stamp](head_of_another_cluster.md), and how far its owner had applied the log. An object of another claim, of a later epoch, or that was made after entries which neither
the log nor the head has, shows that the head is old. `verify` checks that, and so does a claim that finds no floor, before it swaps anything. So does every listing for orphans, before any is collected.
An owner that finds such an object gives the namespace up, and raises the floor so far that it refuses every head until an operator has put the right ones back.

A claim also reads the first slot of the epoch that it begins, beside its swap. An entry or a seal there shows that the epoch has been begun before, and the claim fails in the same way, before any answer.
`the_first_slot_of_its_own_epoch_shows_a_claim_that_its_head_and_floor_went_back` tests that.

Whatever is written on top of a wrong head stays in the bucket beside the wrong head, and [the guide](../../docs/operating/repair.md#repairing-a-namespace) says how to get it back. The test in `recovery.rs` refuses listings until such writes are indexed,
and follows the guide to get back both histories, though without adopting or exporting.

Every claim [lists the namespace](../../crates/ownership/src/registry/listing_check.rs) beside its swap. So does a follower that stands in for an owner which cannot be fenced, and a 404 that rests on a deleted head.
After a full stop, requests wait for that listing, so nothing is answered from an old head or written on top of it. Otherwise it is judged in the background.
On real processes, the first query and the first write after such a restart had each got a 200, and now get a 500.

**What remains.** Only a listing can tell, as the end of the next section shows. So a request that is answered before one has come back is answered alike under the old head and a current one.
A takeover in a running cluster is promised not to wait for a listing, and a cluster must serve while listings fail. In those two cases the owner answers from old state and takes writes until the listing ends, but [deletes nothing that it inherited](old_head_gets_objects_collected.md).
If it hands the namespace over before then, the next claim, sweep or census notices.
If the newer objects are lost too, the bucket is exactly what it once was, and nothing can notice. An old head of a copy's destination looks like a copy that was abandoned, unless a write or a claim has followed.
A namespace of an earlier build has no floor until this build first opens it, and its head does not say whose it is. Another's head is then noticed only if it names a segment.

## What failed

A claim that waits for the listing was built. The listing starts before the head is read, the claim runs beside it, and a handover makes none.
Both expected failures, this one and that of [missing_head](missing_head.md), then passed. These are from the simulation, with 100-200 ms to the bucket and ten times that for a listing.
They are medians of nine seeds, or of three for cold queries. The last two rows are single runs.

| | Without | With |
|---|--:|--:|
| Failover | 1.53 s | 1.73 s |
| The slowest query during a handover | 8 ms | 8 ms |
| A first write | 1.39 s | 2.59 s |
| A 404 | 0.19 s | 4.6 s, which is more than one listing explains |
| A cold query | 0.36 s | 1.64 s |
| A cold query to a namespace of 5,000 objects | 0.36 s | 8.9 s |
| Failover of a third of 6,000 namespaces | 5.7 s | 5.9 s |
| Failover while listings are refused for 60 s | 1.5 s | 62 s |

The last row decided. A large namespace could be helped by skipping its old log, but a claim that waits for a listing serves nothing while listings fail, and one that gives up waiting leaves the bug.
Beside the one that asserts that nothing is listed, seven scenarios failed:

- `a_namespace_that_is_deadly_from_its_first_write_is_set_aside_and_can_be_deleted` had not ended after 15 minutes. It gives a first write 1.2 s, and waits for its entry.
- `a_copy_of_a_source_that_was_deleted_outlives_the_destinations_node` and `a_copy_whose_fold_fails_keeps_its_snapshot_of_a_source_that_was_deleted` got a 404. They delete the source 2 s after the copy was sent, and by reading, the destination was then still being opened.
- `the_guides_repair_removes_all_that_was_written_on_top_of_a_wrong_head` and `a_later_owners_entries_are_not_collected_under_a_head_that_went_back_with_its_floor` got 503s while listings were refused.
- `an_owner_notices_an_old_head_as_soon_as_it_would_delete_what_it_inherited` and `a_namespace_that_has_lost_everything_outside_its_own_folder_loses_nothing_more` failed only because the damage was noticed sooner.

The tests of real processes were not run with it. One of them has a takeover succeed while listings take hours, which it cannot pass.

A milder form was built too, in which only changes always wait, and for at most 5 s. A first write then took 12 round trips for 3, and `whichever_of_only_three_processes_is_left_takes_writes_within_five_seconds` and `a_burst_of_openings_waits_for_places_and_is_served` failed.

Heads are put back while every process is stopped, so a census at once after a full stop was built as well, with sweeps that come sooner after a restart. No request lists there.
In the simulation it gave a 500 about a minute after the start, in the same six cases. But it reads every head, and so fails `a_released_namespace_costs_no_request_until_its_purge_is_due`, which allows no request for 500 s after a restart.
That test is sound and the bug would stay open, so this too was left out. The guide has operators run `verify` before they start, which finds the same.

Reading predictable keys was tried, and closes only the case above. Without a listing, a claim can read only keys that follow from the name, the old head and the old floor. Those are the head, the floor, the object under `names/`,
the objects that the old head names, and log slots. Once the true history has folded and collected its entries, the slots near the old position and at the start of each epoch are as empty as they were. A tidy release leaves no seal,
and any other seal is at a slot that only the true head knows. All that is newer has random bits in its key. So if the objects that the old head names are there, each such read finds what it found when that head was current.

Only further objects would help: ones that are written once, under keys that follow from a revision, and that outlive the entries. Keeping one for each binary prefix of the latest revision would let a claim notice any older head with a few GETs.
That was not built. It adds a PUT and a deletion to most swaps of a head, leaves more objects behind a deleted namespace than is promised, and still fails if the newer objects are lost too.

## Cost

A claim makes one more GET beside that of the head, one beside its swap, and a GET and a PUT afterwards. A probe makes one more GET. An owner makes at most one more PUT a second, besides those that are waited for.
A deletion, a copy and a change of settings take one more round trip. A claim that finds no floor lists the namespace. An object id has 48 random bits beside its stamp and slot, where it had 96.
Every claim but a handover makes one listing, or up to four for a long retained log. For two hours after a node's restart, a request that opens a namespace there waits for it, unless it takes over from a node that it saw running.
Each name that was ever claimed has one more small object. A namespace and its branch no longer share blocks that are cached singly.

## Attempts to break it

The head of a namespace of the same name [in another cluster](head_of_another_cluster.md) was believed. By reading, a backup that is made as the guide says, with every process stopped, cannot hold a floor that is newer than its head.

With [two damaged objects at once](../first-cases.md#variations), an older head beside a lost floor was still believed if all that was newer was a later owner's log. The listing now counts a log of a later epoch too.

Someone else attacked the objects that rule a head out, and found that [a later owner's log did not](later_entries_collected.md), and that the guide's repair could not be followed. No false alarm was found.
On real processes of `1c6e50c`, eight namespaces of `2dae3d4` got 8,000 orphans with random ids, half of them with the new tag, and then 36 owners in turn, most of them killed. One lost its floor twelve times. Every answer was right, and `verify` found no damage.
In the simulation, every object of 36 owners landed again after each later claim, amid deletions and lost floors, and ruled out nothing. Lost replies to a claim, a listing that races with a takeover, and a deposed owner's late floor were only read, and left to the random faults.

The first form of the rule about a later epoch's log also ran on three real nodes, of which one was killed or stopped 18 times in a minute. Twelve namespaces were written and deleted meanwhile, and six lost their floor each time.
None of 5,877 requests got a 500, and none of 44 runs of `verify` beside them found damage.

Someone else ran the test of a claim's look at its first slot without that look, and it failed with the old rows. They then held a claimant's read of that slot back until a successor had sealed it. No alarm was raised,
and `a_successors_seal_in_that_slot_is_no_sign_of_an_old_head` keeps it so. Lost replies to a claim and prepared handovers were only read: nothing writes to an epoch before its head is saved, and nobody seals it before replacing that head.

The case that damages each object in turn was run on `3ac7efde`. Deleting and reloading repaired all 415 namespaces. After a kill, 42 of 494 gave a 503 where a 500 was due, on a machine with several times more work than cores.
Those were listed under lost entries of a long log. All 72 cases of that state passed when they were run again on quiet cores.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). Only an old head beside a damaged, lost or old floor gave wrong answers, as described above. It also found [foreign_floor_merged](foreign_floor_merged.md).
