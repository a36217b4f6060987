# A namespace whose head was missing passed for absent, and a sweep deleted its segments

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_missing_head_is_damage`, `a_sweep_notices_a_missing_head_whose_floor_is_missing_too` in `testing/simulation/tests/scenarios/damage/heads.rs`; `an_older_builds_head_that_is_lost_or_misplaced_gives_errors_until_it_is_put_back` in `crates/freshet/tests/cluster/older_bucket.rs`; `a_request_notices_a_missing_head_whose_floor_is_missing_too`, `a_namespace_that_has_lost_its_head_and_its_floor_is_listed_before_anything_names_it`, `the_next_claim_restores_a_lost_or_corrupt_note_of_the_name` and `a_namespace_that_has_lost_everything_outside_its_own_folder_loses_nothing_more` in the first file; `the_guide_gets_back_both_the_old_rows_and_those_written_on_top_of_a_wrong_head` in `testing/simulation/tests/scenarios/damage/recovery.rs`; `after_a_full_stop_the_very_first_request_is_refused`, `a_running_cluster_notices_seconds_after_the_first_request` and `queries_of_absent_names_make_few_listings` in `testing/simulation/tests/scenarios/damage/put_back.rs`. Expected to fail: `a_running_cluster_never_takes_a_name_that_lost_every_trace_for_unused` in `testing/simulation/tests/scenarios/damage/put_back.rs`
- **Left:** If the bucket loses all three of a namespace's head, its floor and its object under `names/` while the cluster runs, the name passes for unused until the first request's listing has come back, normally in a second or two. After a full stop, that is so only while a listing takes over 5 s. A node lists only 256 absent names a minute for their 404s, and the list call leaves the name out until the loss is noticed. The old segments are kept, and so is what was written meanwhile.

## How it showed

With one head missing, queries got a 404 and a write started an empty namespace. With no client at all, a sweep wrote a new head and deleted every segment.

## Cause

An absent head was taken for a name that had never been claimed. Epochs then restarted, so every object looked like an orphan.

## Fix

A missing head whose [floor](wrong_head.md) exists is damage, even if that floor cannot be read. Where there is neither, a sweep lists one key of the namespace before it claims, and if there is one, leaves a floor, so that requests fail too.
Namespaces that an earlier build wrote have no floor, so in an upgraded cluster requests make that listing as well.

A first claim also leaves a tiny object under `names/`, which is read beside the head. If only that is there, the request makes the listing, and gets the error. The list call lists those objects too.
Putting the exact head back is still a whole repair.

A claim that finds the object under `names/` lost or corrupt writes it again. It used to stay so for as long as there was a floor. That test failed without the fix.

If all three are lost, the first 404 or claim [lists the name's folder](wrong_head.md#fix), and after a full stop it waits for that. With no request, the census leads a sweep to the objects. Should a write have started the name anew by then, the old objects' ids [show another claim](wrong_head.md), so they are kept and the namespace is reported as damaged.

The case that first showed it now passes.

## Cost

That of floors. Opening a namespace makes one more GET, a first claim one more PUT, and the list call a third listing, each beside the others. Each name has one more object, which is empty.
In an upgraded cluster, a request to a name that was never used takes one listing more, the first write included.
Elsewhere a first write makes one, and so do the 404s of up to 256 names a minute on each node. They wait for it only in the two hours after a restart.

## What failed

A request that waits for the listing was built, and closes what is left. A first write took 2.59 s for 1.39 s, and a 404 4.6 s for 0.19 s. Two fault tests of copies failed, and while listings were refused no namespace could be created or taken over.
[wrong_head](wrong_head.md#what-failed) names the tests, has the other figures, and says why the rest cannot be closed.

An earlier form listed only for unused names. It adds a listing's time to every 404 and first write, against a loss of three particular objects at once. The condition is `may_lack_floor` in `Registry::acquire`.

Without a listing, a request can read only keys that follow from the name. Beside those three, they are the log's slots. A claim now reads [the first slot of its epoch](wrong_head.md), so no write starts the name anew while the very first entry, or a seal in its place, is there.
Once that has been collected, all that is left has random bits in its key, or is a seal at a slot that nothing points to. Every read then finds what it would for a name that was never used.
A fourth object, in the namespace's own folder, would make it take four losses in place of three. It was not built, since a deleted namespace is promised to leave only seals there, and a seal in every log would show where users expect an empty one.

## Attempts to break it

With the head and the floor both lost, a write got a 200 and started the namespace anew, until the object under `names/` was added.
A listing at every use of a name with neither was built again, and closed that in the simulation. It is not in this build. A listing takes ten round trips, so it adds one to two seconds
to every first write and every 404. Three stories about copies and sweeps failed with it, and the tests of real processes were not run with it.

Someone else read the fix, and found nothing. The tests of every object damage the one under `names/` too.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). That found [follower_of_a_lost_head](follower_of_a_lost_head.md).
