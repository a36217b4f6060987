# Two nodes on a copy of the bucket stop the one that is still on the original

- **Status:** fixed
- **Harm:** lost service
- **Test:** `two_nodes_that_are_led_to_a_copy_in_an_outage_do_not_stop_the_third` and `a_node_that_is_the_first_to_change_the_roster_of_a_copy_stops_no_other` in `testing/simulation/tests/scenarios/absences.rs`

## How it showed

An independent tester of [the fix for a misled node](misled_node_stops_sound_ones.md) found it. Two of three nodes were switched during an outage of 5 s, and the third stopped in 3 of 3 runs.
It came with [the inquiry after a pause](endpoint_leads_to_copy.md). On `ae91e24a` all three went on, on two stores.

## Cause

The copy and the original hold the same bytes when the outage ends. So the third node sees just what a single misled node sees beside two sound ones, and that one must stop.

One node is enough if every process was paused during the switch, and that node is the first to change the roster afterwards, as when it is stopping or still choosing its sponsors.
The others then hear of a newer roster than their own. `a_node_that_is_the_first_to_change_the_roster_of_a_copy_stops_no_other` shows that, and is expected to fail too.

## Why it stayed at first

No process ran while the copy was made, so the two stores hold the same bytes, and only the operator knows which is the original. Swap their names, and each test becomes another history, in which every process gets the same replies.
In that one, the node that the first test wants to go on is alone on a copy, and would answer without the writes of the other two. It must stop there, so it stops here.

For the second test, a fix was tried. Before a change of the roster that evicts nobody, a process waited for its inquiry, asked its peers once more, and stopped if two denied its store. The test then passed.
It was dropped, for what it does in the swapped history, by reading: the one node on the original stops, and two on the copy go on acknowledging writes there. Today its newer roster stops them. So it would trade lost service for lost data.
It also added three round trips to each such change.

The first would go if only a member that was never absent could say no. But after one outage of the whole cluster none could again, which is how [a node on a copy came to lose writes](peer_stays_in_doubt.md). That bug was worse.

## Fix

[The inquiry has gone](../one-proof.md#the-inquiry), and a peer's newer roster now only makes owners check their heads. The price is the swapped history above: a node that is alone on such a copy goes on there.
