# A node that was too small for a backlog kept its namespace from a larger node

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_backlog_that_is_too_large_for_its_owner_goes_to_a_larger_node` in `crates/freshet/tests/cluster/greedy/lasting.rs`; `a_namespace_that_keeps_coming_back_is_passed_on_ever_more_seldom` in `crates/ownership/src/registry/passed_on.rs`

## How it showed

It is a cost of the fix of [takeover_of_many_backlogs](takeover_of_many_backlogs.md). Before that, such a node passed its memory. It breaks promise L4 of [the list](../../testing/promises.md).
In the test a node of 200 MiB inherits a backlog of 192 MiB. A node of 4 GiB, with a far lower weight, then joins, and the namespace was still set aside 15 s later.

## Cause

Placement chooses an owner without regard to the size of the backlog. A node that set a namespace aside went on owning it, so that it could be deleted, and offered it to nobody.

## Fix

The owner [asks its peers](../../crates/ownership/src/controller/larger_node.rs) every few seconds how much memory they have. If the largest has more, the owner releases the namespace, asks that node to claim it, and sends requests there for 10 s.
No rule of ownership changed: the model lets an owner leave at any time, and any node claim. A node also declines to be the heir of a tail that exceeds its memory for backlogs, so the namespace comes back only once it is indexed.

The test, which is the case that first showed the bug, failed without the fix and passes with it. It now also writes, indexes and counts the rows.

## Cost

Peers have a new message, which a node of an older build declines, so it is not chosen. Requests get a 503 until the move, and again if the larger node releases the namespace before it is indexed.
A namespace that comes back with nobody having opened it may have killed the larger node. So each further move waits twice as long, from 10 s up to an hour.

## Attempts to break it

Someone else ran three stories on real processes, with a node of 200 MiB and a backlog of 192 MiB. Beside a large node of `9fc89dfd` the namespace stayed where it was, and nobody was evicted. It then went to a node of 210 MiB, and from there once to one of 4 GiB,
and the old node routed to all its 25 rows. Large nodes that were killed whenever they opened it died three times in 100 s, with growing pauses, and the fourth served every row.
A deletion that went to the large node just as that was frozen was told after 1.5 s that its outcome was unknown, and the small node took the namespace back.

By reading, the model covers the release: this owner too has sealed the earlier epochs and sat out the quarantine, and it leaves the head's position alone, since its log is not indexed. That it has loaded nothing is outside the model, but it answers nothing.
The move used to hang on the word `--memory` in an error's text. It is now a field of the error.
