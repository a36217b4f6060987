# A query can show a deletion that the floor does not mention, and an older head then undoes it unnoticed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_deletion_that_its_owner_has_shown_to_a_query_is_not_undone_by_an_older_head`, `a_deletion_that_was_shown_from_the_head_alone_is_not_undone_by_an_older_head`, `a_deletion_is_shown_in_no_way_ahead_of_the_floor`, `the_arrival_of_a_copy_is_shown_in_no_way_ahead_of_the_floor`, `a_change_of_settings_is_shown_in_no_way_ahead_of_the_floor` and `a_follower_shows_no_deletion_ahead_of_the_floor` in `testing/simulation/tests/scenarios/damage/shown.rs`

## How it showed

It was found by reading the fix to [unconfirmed_answers](unconfirmed_answers.md). In the simulation, an owner saved a deletion while its floor could not be raised, and answered a query with a 404.
It was killed, the earlier head was put back, and the next query got the row. The same happened when the owner stopped in good order, and a new process gave the 404 from the head alone.

The deletion was never acknowledged, so no acknowledged change is lost, but reads go backwards. A copy's arrival, a change of `read_only`, and a deletion that a follower showed were then staged in the same way.

## Cause

Only acknowledgments waited for the floor. A query saw a head as soon as it was saved, and an owner could release a head that its floor had not reached.

## Fix

Nothing that only a head records is shown until the floor has reached it.

- An owner waits for the floor before it answers. A query, and a follower's question, wait only after a creation, a deletion or a copy. Metadata, the status of purging, a refusal and a copy's source also wait after a change of settings.
- A floor says how often the contents had been replaced, so a new owner knows whether it must wait for its first swap of the floor. A handover waits for the floor, or becomes a release.
- A follower whose probe finds the contents ahead of the floor forwards the query.
- A node that finds a deletion ahead of the floor claims the namespace, where it used to answer from the head alone.
- The list call raises a floor that disagrees with its head. A copy into a new name waits until that has a floor.

All six tests failed without the fix. The first two are the cases that first showed it.

At first that copy waited until the floor's write gave up, even in an outage. It now stops as other requests do, and `a_copy_stops_waiting_for_its_first_floor_in_an_outage` fails without that.

A head of `2dae3d4` has no floor, and is shown at once, as before. That is part of [what is left of a wrong head](wrong_head.md).

## Cost

Queries wait for one more round trip after a creation, a deletion or a copy, and get a 503 for as long as the floor then cannot be raised. So do the first ones after a claim that finds the floor lost or damaged.
Other queries make no further request and never wait. Heads and floors each have one more optional field.

## Attempts to break it

The tests look at each change through the owner that made it and through the next one. Someone else then staged two stories in the simulation, which held and are now tests in the same file.
A follower whose floor is lost or spoilt fails no query, even when its owner is then killed. An owner that is stopped while no node can raise the floor leaves no node that shows its deletion. The list call's raising of a floor was only read.

On real processes, three nodes went back and forth between `f357e41` and this build 14 times, amid 252 writes, deletions and changes of `read_only`. Every node gave the right rows after each change of build, and both builds' `verify` passed.
