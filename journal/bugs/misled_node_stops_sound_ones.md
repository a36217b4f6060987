# After an outage, one node on a copy of the bucket stopped the sound ones for good

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_is_led_to_a_copy_in_an_outage_stops_no_other` in `testing/simulation/tests/scenarios/absences.rs`

## How it showed

An independent tester of [the inquiry after a pause](endpoint_leads_to_copy.md) found that it caused this. The bucket was out for 5 s, and one node's endpoint was switched to a copy meanwhile.
A sound node stopped in 8 of 11 runs, and in 4 none was left.

## Cause

After an outage every member asks the others. The misled one found its latest pulse in the copy, so it said that they were on another store, and one such answer outweighed any number of others.

## Fix

One member that vouches now clears the asker. And a member that has been absent itself says no only once someone has vouched for it. The question is a new message, so that a missing pulse is judged as before.
The test failed without the fix. A first form of it left [a peer in doubt for ever](peer_stays_in_doubt.md).

## Cost

After an outage that all members shared, the misled node may go on, as it did before there were inquiries: for 5 s if two others vouch for each other, and otherwise until the roster changes. That is part of [the open bug](endpoint_leads_to_copy.md).
If it then evicts a peer in the copy's roster, that peer distrusts its own until it is restarted, as it did before too. A draft of the test, which cut a sound node off from the bucket a second time, showed that.

## Attempts to break it

Another tester reran the case with two, three and five nodes, and no sound node stopped. That tester found [a peer that stayed in doubt](peer_stays_in_doubt.md), and that [two misled nodes still stop a sound one](misled_pair_stops_sound_node.md).
