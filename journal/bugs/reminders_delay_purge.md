# Reminders that a wrong clock had dated held up a purge

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** an independent check of the promises
- **Test:** `a_far_reminder_is_hurried_unless_it_was_left_by_the_clock_that_still_runs` in `crates/ownership/src/registry/sweep_order.rs`
- **Left:** Behind 900 such names on one restarted node, with a `--purge-within` of 20 s, a purge can still take more than twice its deadline.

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

[A scenario with 900 names](../prototypes/misdated-reminders-scenario.patch) fails without the fix. With it, it passes if nodes have no sponsors, and **still fails with three**. The cause was not traced.
A sweep makes at most 64 visits at once, so that many names may be late under a right clock too. The scenario applies to the commit that added it here. It is not among the tests, which run both ways, since it can be expected neither to pass nor to fail.

## Cost

After a restart, reminders that rightly lie far ahead are visited up to 64 at a time. They are no more visits than before.
