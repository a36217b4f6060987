# A node whose endpoint is switched to a copy of the bucket that has its latest pulse acknowledges writes there

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_node_whose_endpoint_comes_to_lead_to_an_old_copy_stops_and_is_replaced`, `no_write_is_acknowledged_on_a_copy_from_before_the_node_started`, `a_pulse_that_is_deleted_or_damaged_is_written_anew`, `one_pulse_that_is_left_brings_the_others_back_with_no_restart`, `a_bucket_that_takes_no_pulses_for_hours_is_served_again_with_no_restart`, `no_write_is_acknowledged_in_the_first_second_on_a_copy` in `testing/simulation/tests/scenarios/other_stores.rs`; `an_owner_that_finds_its_log_and_floor_rolled_back_acknowledges_no_more` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`; `a_cluster_that_comes_back_on_its_own_store_goes_on`, `a_node_that_comes_back_goes_on_if_its_peers_have_all_died_or_fallen_silent` in `testing/simulation/tests/scenarios/absences.rs`; `no_write_is_acknowledged_on_a_copy_that_its_puts_reach_after_the_read_of_the_pulse` in `testing/simulation/tests/scenarios/commits.rs`, `no_write_is_acknowledged_on_a_copy_that_has_the_pulse_but_lacks_the_last_entry`; `a_follower_answers_nothing_from_a_copy_that_has_its_latest_pulse` in `testing/simulation/tests/scenarios/damage/followers.rs`. Expected to fail: `no_write_is_acknowledged_on_a_copy_that_is_exactly_current` in `testing/simulation/tests/scenarios/other_stores.rs`
- **Left:** If a running node's endpoint is switched to a copy of the bucket that is exactly current, the writes that it acknowledges are only in the copy until the roster changes. No request can tell such a copy from the original. One that lacks only the pulses passes too, as does one that was made while the node was paused, [unless a peer tells of its eviction](stale_query_during_inquiry.md). A write that is in flight at the switch can be acknowledged on any copy, since [the pulse is read beside its PUTs](../marks.md#what-is-given-back). A follower on a current copy can answer from old state while it reaches neither the owner nor a sponsor.

## How it showed

An owner's endpoint was switched to a copy that was five seconds old. It acknowledged a batch that only the copy got. Once evicted, it went on answering from old state, since the
copy's roster still listed it.

## Cause

A quiet roster never changes, so an old copy of it looked current.

## Fix

Each process raises a count in an object of its own once a second, by compare-and-swap. If that fails and two reads show a lower count than it has saved, it proves nothing and takes
no write from then on, and the others evict it. It stops for good, since a replica that caught up would otherwise pass for the original. A process also distrusts a roster that is older than
one that a peer has seen, and takes no write while its last read of the roster was distrusted. The case that first showed the bug passes.

That left the second until the next pulse. So an owner now also reads its pulse after it has stored a change, and before it acknowledges it. Reads overlap and are shared, so a store's limit on writes to one key
does not matter. If the pulse is old, missing or damaged, or the namespace's floor is lower than the owner had saved it, the outcome is unknown and the owner gives the namespace up.

For a while, a node with sponsors read the pulse [beside an entry's PUTs](../two-keys.md), so a switch to any copy between their arrivals got that entry acknowledged there. It is read after them again, beside the swap of the floor. The test of that had been expected to fail.

A copy may also lack the pulses. It then gives the same replies as an original from which they were deleted, so both must be refused. A process that misses its pulse proves nothing, takes no
write and leaves the roster alone. It goes on once it finds the pulse again, as it does when the endpoint is mended, or once a peer *vouches* for the store. That peer must find a new object of the asker's there, and
then its own latest pulse. If a peer that used to share the store cannot find that object, the process stops for good. The hourly deletion of dead pulses does nothing if no pulse at all has changed, since it would leave nobody to vouch.

A copy that is made while a process is paused, or cut off from the bucket, has its latest pulse however old it is. So after a pause of a second, or three seconds with no pulse, a process asks up to three members to vouch for its store,
and acknowledges no change until they have answered or two seconds have passed. It stops for good if one of them twice fails to find a new object of the asker's, and yet finds its own latest pulse, unless another vouches, then or in a second inquiry. A member that [has been absent too](misled_node_stops_sound_ones.md) says no only once someone has vouched for it.
Only a member that used to share the store counts, so a node that started on a copy is not stopped by the original's. If none can tell, it goes on.

What is left cannot be closed by any request. A copy that is exactly current gives the same reply to each as the original would. Nor can a process that *starts* on a copy know it: it serves there, and vouches for the store.
An endpoint that sends a single PUT to a copy, and the next requests to the original, is a bucket that loses an entry: the floor then [reports the loss](lost_last_entry.md).

Two more cases closed with [the marks](../marks.md). A follower on a copy that has its latest pulse now hears from the owner's sponsors how far the log goes. And an owner reads back its previous entry,
where it went by a floor that a late swap could bring to the copy. Both tests had been expected to fail.

## Cost

One small PUT a second for each process, about $13 a month on S3, and one more round trip when a process founds a cluster or stops. A crash leaves an object of under 100 bytes.
Each entry takes up to one more GET, beside the swap of its floor. If someone deletes a pulse, its process's writes have unknown outcomes until it has written it anew.
If **every** pulse is deleted or damaged, the whole cluster refuses, and raises `FreshetRosterDistrusted`, until any one process is restarted. Members have two more messages, `Vouch` and `VouchAfterAbsence`. One of `ae91e24a` declines the second. One of `f357e41` declines both.

After a pause or an outage of the bucket, a process makes one PUT and one DELETE, and each member that it asks two GETs. Its changes wait for those three round trips, and for two seconds if a member is silent. Queries do not wait.
While a pulse takes over two seconds to save, that happens at every pulse. A process that ends during an inquiry leaves an object of 9 bytes under `probes/`.
If a member has been led to an exactly current copy and has noticed no absence, it stops an asker on the original for which nobody vouches.

## Attempts to break it

A copy that lacked the pulses broke it on real processes: the owner wrote its pulse anew, and still acknowledged a write 6 s later. A first fix stopped it only if its peers
were on another store, and so missed a whole cluster that was led there. In the first draft of the second, a process that had not yet missed its pulse evicted one that had, in the copy's roster.
The cluster then distrusted the original's. So a process now counts as cut off only 3 s after it misses its pulse.

By reading, late or repeated PUTs and a slow or throttled bucket stop no sound process: a late PUT fails its condition, and only two reads of a lower count stop one.
A process on a copy that swaps the copy's roster before it stops makes its peers distrust theirs, until they are restarted. They cannot tell which store is the copy.
The original script passes on a release build.

In the simulation, pulses were unwritable for 200 s under writes, which failed none but one that met a killed node. Before the second fix, all pulses were also deleted under writes to 2,000 namespaces. About two seconds' worth of writes failed,
their namespaces were claimed again, and all later writes succeeded. The original script passes with the reads of the pulse, with and without a lease.

With the vouching, the original script passes on a development build, with and without a lease. The test of the hourly deletion was seen to fail without its guard.

Someone else attacked the vouching, and found no lost write. On a release build, a cluster of one process whose pulse was deleted, or damaged, still refused 12 s later, and its log said what to do. It served again within 3 s of an indexer's start,
and after its own restart. To go on over a pulse that is only damaged was weighed and dropped: a tool may leave an empty object where it could not copy one, and such a copy is now part of
`a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops`. The original script passes on a release build. A peer that declines, vouches late or has just been vouched for was only read.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). No write was lost, but [queries could be stale](stale_on_an_old_copy.md).

Someone else staged [a copy that is made while the node is paused](sleeper_loses_its_pulse.md#attempts-to-break-it). It has that node's latest pulse however old it is, and the node acknowledged a write there, even with its peer alive on the original. It now asks its peers, and the test of that was seen to lose a write without it.

That does not help if the peers have died, as in `no_write_is_acknowledged_on_an_old_copy_that_was_made_while_its_node_slept`. Had the peer died just as the copy was made, the original would hold the same bytes as the copy, and the peer would be as silent.
The node must then go on, as `a_node_that_comes_back_goes_on_if_its_peers_have_all_died_or_fallen_silent` requires. So no rule passes both tests. The same goes for peers that have restarted or rejoined since the copy was made, which answer no call to their old incarnations.
A first draft took the word of any member, and failed `a_node_that_started_on_a_copy_while_the_original_was_silent_never_reaches_it`. So peers that joined during the pause do not count either.
By reading, a node also goes on if none of the three members that it picks can tell though others could, and it may [answer a query from the copy](stale_query_during_inquiry.md) in some cases while the inquiry lasts.

An independent tester kept one node away for 1.5 to 10 s, and brought it back on a copy. No write was lost in 8 runs, where `ae91e24a` lost 52 after a pause of 1.5 s. A pause of 0.8 s still loses writes, since it is not noticed.
The same tester found that [a misled node stopped sound ones](misled_node_stops_sound_ones.md).
