# A follower took a false 404, or a lost entry beside an old floor, for the end of the log

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `one_false_404_for_an_entry_does_not_end_a_followers_log`, `a_follower_notices_a_lost_entry_by_later_ones_though_the_floor_has_gone_back`, `a_follower_notices_a_lost_seal_though_the_floor_has_gone_back` and `a_follower_answers_beside_an_entry_that_has_overtaken_the_one_before` in `testing/simulation/tests/scenarios/damage/followers.rs`

## How it showed

In the simulation, a follower that heard nothing from its owner probed the bucket, and returned deleted rows. It took one false 404 for an entry, or the loss of an entry or a seal together with a floor that had gone back. A new owner notices each of those.

## Cause

If the floor said that an empty slot was filled, the probe looked again. Finding an entry, it assumed that this had only just landed, and left it out. And the floor and the head were its only evidence, though it had read the next slot too.

## Fix

What the second look finds is in doubt, like any other entry. That look is also prompted by a record beyond the empty slot which shows the slot to have been applied. If the second look falls short too, the probe refuses.
A probe only refuses more, so the model of followers is unchanged. The first three tests, which are the cases that showed it, failed without the fix. The last shows that a gap between entries in flight stops nothing.

Each probe also takes [a look much further ahead](lost_last_entry.md).

## Cost

A second look makes three or more GETs where it made one.

## Attempts to break it

Someone else ran it in the simulation, under 100 writes a second with an owner that was unheard, paused or killed, with and without a lease. No query was falsely refused. But a gap between entries in flight
[cost three or more round trips](probe_slowed_by_a_gap.md), and the second look was a loop. There is now at most one.

By reading, the model still covers a probe: the first look is the model's, and the rest only adds entries in doubt or refuses. The check is off under the planted bug `seal-is-the-end`, since every acknowledged
entry is in the floor, and the check would refuse just the answers that show that bug. The seeds catch it, and the four other planted bugs of a probe.
