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

Hurrying such reminders was not enough, since a sweep's order and its haste were two rules that disagreed. A misdated reminder ranks with the markers of a lost node, which were not hurried.
It passed them only while 36 or more names were hurried. So the last few of any backlog fell back behind those markers.

A trace of the scenario, which has 900 names, showed that. The purge was due by about 182 s.

| Sweep began at | Hurried | Visits at once | Names ahead of the last |
|--:|--:|--:|--:|
| 111 s | 205 | 51 | 201 |
| 131 s | 82 | 20 | 78 |
| 149 s | 13 | 8 | 92 |
| 169 s | 27 | 8 | 61 |

No rule of the sweep depends on sponsors. They presumably change only the timing, and so which names are among the last few.

## Fix

Such a reminder is hurried as due work is, unless this node has left it or seen to it. What a node knows from before its clock was set back does not count.
The script's segment then went after 11 s, in one run.

And a sweep has one order. To hurry a visit is to hurry all that come before it, and they all count towards the sweep's width.

## What failed

The first fix moved such reminders ahead of the markers that a lost node had left. Reminders for receipts lie that far ahead by right, so they then came before tails that waited to be indexed.
`visits_get_a_place_in_the_order_in_which_they_began_to_wait` caught it.

The second kept the order, and only hurried them. The script passed, but the scenario failed: markers that wait for their turns filled the sweep's width.

The third moved them ahead just when they were enough to widen the sweep. The scenario passed without sponsors and failed with three, as traced above. A wrong guess was that 64 visits at once are too few for 900 names.

These were then compared, in one run each of the scenario's restart.

| Rule | Scenario | The last name's visit, with three sponsors; with none | The test of order |
|---|---|---|---|
| Hurried names always go first | passes | 152 s; 119 s | fails |
| Hurried names and the others go side by side | passes | not comparable: the first sweep came to it | fails |
| **All before a hurried name are hurried** | passes | 123 s; 135 s | passes |
| The same, in one or two rounds instead of four | passes | 123 s; 133 s | passes |

## Cost

After a restart, reminders that rightly lie far ahead are visited up to 64 at a time, and so are the markers that rank before them. They are no more visits than before.
A sweep that finds no such reminder is as it was. The effect on queries was not measured.

The trace also showed that in the later sweeps about half of the visits were for reminders that the census had left, mostly on names that had just been visited. That was not changed.
Enough names still make any purge late, as in [purges_take_longer](purges_take_longer.md).
