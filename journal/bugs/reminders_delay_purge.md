# Reminders that a wrong clock had dated held up a purge

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent check of the promises
- **Test:** `reminders_that_a_wrong_clock_has_dated_hold_up_no_purge` in `testing/simulation/tests/scenarios/many_names.rs`

## How it showed

A node's clock was 700 s ahead while it deleted 301 namespaces, and it restarted with the right time. The last one's segment stayed for 229 s.
The deadline was 86 s, which a wrong clock may at most double. The delay grew with the names.

## Cause

A sweep does visit a reminder that lies further ahead than any purge waits. But it took that for work that can wait, of which it does eight at a time.

## Fix

Such a reminder is hurried as due work is, unless this node has left it or seen to it. What a node knows from before its clock was set back does not count.

The script's segment then went after 11 s, in one run.

## What failed

The first fix also moved such reminders ahead of the markers that a lost node had left. Reminders for receipts lie that far ahead by right, so they then came before tails that waited to be indexed.
`visits_get_a_place_in_the_order_in_which_they_began_to_wait` caught it.

The second kept the order, and only hurried them. The script passed, but the scenario failed: markers that wait for their turns filled the sweep's width. So they go first just when they are enough to widen it.
A few of them can still wait behind the markers of a lost node, as in [purges_take_longer](purges_take_longer.md).

## Cost

After a restart, reminders that rightly lie far ahead are visited up to 64 at a time. They are no more visits than before.
