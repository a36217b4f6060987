# A harmless request could be given up as deadly when two nodes were lost within five minutes

- **Status:** partly fixed
- **Harm:** lost service
- **Test:** `a_harmless_resend_outlives_two_owners_that_are_killed_for_another_reason`, `a_node_that_was_replaced_before_a_call_failed_does_not_stand_in_for_its_first_victim` and `a_router_sends_on_a_request_whose_two_nodes_were_only_paused` in `testing/simulation/tests/scenarios/deadly_requests.rs`. It was ended by [deleting the witnesses](../deadly-requests.md).
- **Left:** A harmless request is still given up if two nodes are killed within one attempt at it.

## How it showed

In [the check from outside](../promise-checks.md), at `39865d3`. With a fault every few seconds, 11 of about 4,400 writes of SDK-like clients in one run were given up so, and 30 of about 3,800 in a `storm`. A split of the network or two pauses were enough, with no process dead.
A client that ignores `x-should-retry: false` is refused for 10 to 15 s, even after the faults have ended. Once that lasted into a rolling restart, which breaks promise L7. No answer was wrong, and nothing was lost.

## Cause

It came with the fix of [deadly_request](deadly_request.md). Nothing tells a router why a node left the roster, and a first attempt leaves no note of where it ran, so any recent loss stands in for its victim.

## Fix

- **An eviction is not a death.** The router calls the lost node's address. A process that was only evicted answers for its last 16 incarnations, and does not count. It is dead if the connection is refused, if another process
  answers, or if it is still silent 90 s after its eviction. That was 30 s, so a pause of 35 s counted as a death. Until then the request is held, and goes on as soon as either node answers.
- **A loss stands in for the first victim only if it could have been one.** It must have come within 30 s before the resend went to its node, or 5 s after. For a change, that node must not outrank it, since only an owner runs a change.
- **A loss is dated by its first sighting.** A witness that woke from a pause made an old death look recent.
- **A 200 clears the request's notes,** so they are not held against a later call of the same bytes. So does the answer that the same request was applied recently.
- **A process says which incarnations it has outlived,** to every node, when it joins again and when it exits in good order. Those never count, whatever becomes of the process later.
- **A client that insists is held, and not refused.** The first refusal and the next four resends get the final 503, which covers all that an SDK sends if replies are lost. Later ones wait until the notes expire, 10 s after the first, and are then sent, as they were before.

The last three tests fail without these two rules, and pass with them.

## Cost

A process calls every node when it joins again or exits, and its exit waits up to 250 ms for that. There is one more message between nodes.

A request that is under suspicion takes up to two more calls for each lost node. Witnesses' replies and one message between nodes have changed.
A deadly change can kill a third node if its first attempt ran on an owner that placement did not prefer, as can [any request that its client resends over 30 s after the first death](late_resend_kills_third.md).
A harmless request that two machines lose power with is held for 90 s, where it was given up after 30 s.

A cut that refuses connections, where most drop them, looks like a death while it lasts.

## Why some of it must remain

Take a run in which a request kills two nodes as they work on it, and one in which it is harmless, and those nodes are killed from outside at the same instants. A killed process sends nothing more,
so the survivors receive the same messages, and read the same bucket, in both. They must act alike: either a third node dies in the first run, or the request is refused in the second.
The tests of [deadly_request](deadly_request.md) are in fact the second run, since their request is an ordinary copy.

That proof does not cover two cases, which could be narrowed at a price. A node that stands in for the first victim may not have had the request, which a note for every first attempt would show.
And a request may have been only waiting, for a namespace to open, a query's turn or the bucket, which a note before each step of its work would show.

## What failed

Clearing a small write once it only waited for the bucket [let one kill five nodes](small_write_cleared_early.md), and was undone.
Not counting a node that had been replaced 2 s before the first resend [let a later resend kill a third node](late_resend_kills_third.md), and was undone.
On four real nodes, of which one was killed and restarted every 20 s under resends, that rule had cut the calls that were given up from 18 of 3,728 to none of 3,684. With a kill about every 7 s it did not help.
To hold a suspect and then send it, or to refuse it so that the SDK retries, was weighed again. If a retry is sent in the end, a deadly one kills a third node. If none is, the call fails all the same, only later.
A note for each first attempt would end the guess, at several calls between peers for every request, and was not built. Not counting silent nodes at all would let a request kill any number of machines,
which `an_sdks_resends_kill_no_third_machine_though_dead_ones_refuse_no_connection` now checks.

## Attempts to break it

Someone else ran `storm` on `f0e6a48`, with and without a lease. L7 held in both. With two faults at all times, 45 and 46 requests were still given up, where 53 were before the fix.
All but one met the check's rule for that, which is weak. That one was a late resend, 18 s after a live node had told its call that the outcome was unknown, and it broke W4.
Only a 200 cleared the notes then. Now that answer does too, which a staged story shows. The storm has not been run since, and a witness that misses the message still keeps its note.

On five real nodes, a slow query and a slow delete by filter each killed whichever node worked on them, and were resent as the SDKs do, to random nodes. Victims stayed down, or came back on their port or another. In all six runs two processes died, and no third.
Forty harmless clients then saw two unrelated kills. With 0.5 s between those, 5 of 1,710 calls ended in a 503: four given up as deadly, and one of unknown outcome. With 1.5 s none of 1,869 did, and with 10 s none of 3,183.

At `69a4e38` the check broke L7 in this way again. A node stopped while a link was cut, its successor in that place was killed four seconds later, and a rolling restart began eight seconds after that.
Resends of a write were refused during it. The record shows the resend on its way to the node that was killed. The only other node to end in the 30 s before was the one that had stopped, just after a partition. That led to the last two rules, and to the one that was undone.
The same profile and seed were then run on a debug build, with all three. Two calls were given up, where ten had been, and each was refused for 0.4 s, where it had been up to 13 s. L7 held in 10,317 requests, and so did every other promise that was tried.

Someone else tried to make the clearing of notes by a final refusal shelter a deadly request, on real processes of `f357e41`. A write was applied, its resend was told that the outcome was unknown, and then it became deadly.
One call of it was given up after two deaths, in both runs. Two calls at once cost two nodes in one run, and three in the other. By reading, a node sends no other final refusal than that one.

Someone else staged a client that ignores `x-should-retry: false` and never stops resending a deadly copy. After the first two nodes, it killed one more every 11 s. By reading, it did so before it was held too. The official SDKs stop.
Four real nodes, two of them of `f357e41`, were each restarted in the other's version under 3,242 resends. None failed, nobody was evicted, and each stop took about 2 s.

At `c9951314`, `starved` 530004 gave up two or three calls in each of two runs. All nodes had been killed, and one was then paused for 35 s. To count neither would let a deadly request kill a third machine, so nothing was changed.
