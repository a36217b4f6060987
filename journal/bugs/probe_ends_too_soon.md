# A follower took a false 404, or a lost entry beside an old floor, for the end of the log

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `one_false_404_for_an_entry_does_not_end_a_followers_log`, `a_follower_notices_a_lost_entry_by_later_ones_though_the_floor_has_gone_back`, `a_follower_notices_a_lost_seal_though_the_floor_has_gone_back` and `a_follower_answers_beside_an_entry_that_has_overtaken_the_one_before` in `testing/simulation/tests/scenarios/damage/followers.rs`

## How it showed

In the simulation, a follower that heard nothing from its owner probed the bucket, and returned deleted rows. It took one false 404 for an entry, or the loss of an entry or a seal together with a floor that had gone back. A new owner notices each of those.

## Cause

If the floor said that an empty slot was filled, the probe looked again. Finding an entry, it assumed that this had only just landed, and left it out. And the floor and the head were its only evidence, though it had read the next slot too.

## Fix

What the second look finds is in doubt, like any other entry. A filled slot beyond the empty one also prompts that look. If the slot is still empty, the probe reads on to the last of the entries beyond it, and refuses if that one shows the slot to have been applied.
A probe only refuses more, so the model of followers is unchanged. The first three tests, which are the cases that showed it, failed without the fix. The last shows that a gap between entries in flight stops nothing.

A probe reads only one slot beyond an empty one, so beside an old floor it [misses two lost entries in a row](lost_last_entry.md).

## Cost

A probe that meets a gap between entries in flight takes one more round trip, and three or more if the gap stays. A second look makes three GETs where it made one.

## Attempts to break it

Nobody but its author has tried.
