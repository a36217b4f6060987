# A witness that was away holds a request's old note against it

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_harmless_resend_outlives_two_owners_that_are_killed_for_another_reason` in `testing/simulation/tests/scenarios/deadly_requests.rs`. It was ended by [deleting the witnesses](../deadly-requests.md).
- **Until then:** A witness keeps the note of a resend that was served if it misses the news, the router ends before it can repeat that, and the node that served it is no witness itself or dies before the two can speak. If the other witnesses then end too, that death counts against the same bytes for five minutes, and one more gets them refused. A new call succeeds. `an_old_note_is_not_held_against_a_request_whose_server_and_router_have_both_died` is expected to fail.

## How it showed

In [the check from outside](../promise-checks.md), in `starved` 463927 at `f0e6a48`. A resend of a branch got a 200 while one node was paused for 35 s. Another node was killed 7 s after that answer.
A late resend, 2 s after the paused node woke, was told that two nodes had died with it. That breaks the check's rule for promise W4.

## Cause

By reading, witnesses are told once that a request [has been served](innocent_resend_refused.md), and one that misses the message keeps its note for five minutes. If the noted node then dies, it counts as a victim.
The record does not show which notes the witnesses held, so the test stages this cause and not that run. With the witness left connected, its resend is answered.

## Fix

Witnesses remember for five minutes which nodes had a request before it was served. A router drops a note if any witness says so of its node. A new attempt at that node erases the memory, so the new note counts.
No clocks are compared, since the witness that was away may have been frozen.

That was not enough once all who knew better had ended. A witness can miss the news in three ways, and each has a remedy:

- It is out of the roster, where nobody tells it anything. So the router tells it on its return, and it then only drops the older notes. To drop all its notes then was tried, [let a deadly request kill a third node](evicted_witnesses_forget.md), and was undone.
- The message fails. So the router repeats it for the five minutes that a note lasts, with its age, by which it leaves newer notes alone.
- Nodes that joined have displaced it as a witness. So the eight best-ranked nodes are told, and not four. The last four only drop their notes.

Those all depend on the router. So a witness also asks, once a second, about each note that is older than that. If the noted node knows that it has served the request, the witness drops that note and the older ones.
This needs no new message, and covers a witness that was out of the roster, and a router that dies.

Each test fails without the fix and passes with it. The run that first showed the bug cannot be replayed.

## Cost

A witness keeps up to 10,000 such memories, and forgets some at random beyond that. A router repeats at most 1,000 pieces of news at once, and one for a witness that never returns keeps its place for five minutes.
If a node has served some bytes, the same bytes kill it within five minutes, and a witness misses the note of that attempt, then that death does not count.

## What failed

The first fix, by memories alone, left the case under "Attempts to break it". Dropping notes after every pause was weighed and not built: a request that exhausts a machine's memory can stall all its witnesses.

## Attempts to break it

Someone else read it, and found no way to shelter a deadly request beyond those under "Cost". Resends went through [a cluster of mixed versions](innocent_resend_refused.md#attempts-to-break-it), in which no node was killed.

At `c0564387` the check broke W4 in the same way again, once in eight runs, in `starved` 311096. A resend of a branch reached a node 0.8 s after that node had evicted the three others, and 0.1 s after the first of them had joined again.
It got a 200 while that one was paused for a second. The node that had answered was killed 4.6 s later, and its predecessor had been killed 23 s before the resend. A late resend, 22 s after the 200, was told that two nodes had died with it.
By reading, only the witnesses of the attempt that was served are told so, and here those were at most the paused node and the one that was then killed. An old note outlived all who knew better.
The record does not show the witnesses' notes. The second test stages that cause, by restarting the other witnesses. The rest of the fix came after this. With it, a debug build held W4 under the same seed, though such a run does not repeat exactly.

Someone else then staged two ways in which that fix let a deadly request kill a third node: [witnesses that were evicted](evicted_witnesses_forget.md), and [an acquittal that nothing erased](third_node_after_an_excuse.md).
Their fixes narrow two of the remedies above, since a death is worse than a refusal. The run of seed 311096 was not repeated after them. A witness that is out of reach for 70 s was staged too, and the harmless resend was refused.
At `59237c1a`, W4 held in two runs of `starved`, and [broke once in a `storm`](../promise-checks.md), in which the router and all the witnesses that had heard of the answer were killed. Witnesses still dropped notes in that build.
