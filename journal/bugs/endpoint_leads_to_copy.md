# A node whose endpoint came to lead to a copy of the bucket lost writes, and stayed stale

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_node_whose_endpoint_comes_to_lead_to_an_old_copy_stops_and_is_replaced`, `a_node_that_is_led_to_a_copy_without_pulses_stops`, `a_pulse_that_is_deleted_or_damaged_is_written_anew`, `no_write_is_acknowledged_in_the_first_second_on_a_copy` in `testing/simulation/tests/scenarios/other_stores.rs`; `an_owner_that_finds_its_log_and_floor_rolled_back_acknowledges_no_more` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`
- **Left:** If a running node's endpoint is switched to a copy of the bucket that is exactly current, with the node's latest pulse and the namespace's latest floor, the writes that it acknowledges are only in the copy until the roster changes. Nor is a copy noticed that lacks the pulses, if every process is led to it at once. `nor_is_one_on_a_copy_that_is_exactly_current` and `a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops` are expected to fail.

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

What is left cannot be closed by any request. A copy that is exactly current gives the same reply to each as the original would. One that lacks only the pulses gives the same as an original from which
they were deleted. An endpoint that sends a single PUT to a copy, and the next requests to the original, is a bucket that loses an entry: the floor then [reports the loss](lost_last_entry.md).

## Cost

One small PUT a second for each process, about $13 a month on S3, and one more round trip when a process founds a cluster or stops. A crash leaves an object of under 100 bytes.
Each entry takes up to one more GET, beside the swap of its floor. If someone deletes a pulse, its process's writes have unknown outcomes until it has written it anew.

## Attempts to break it

A copy that lacked the pulses broke it on real processes: the owner wrote its pulse anew, and still acknowledged a write 6 s later. Now a process that misses its pulse has
three peers look for a new object, and stops if one cannot find it. If they all moved with it, it goes on. Stopping then too would let one deletion of `roster-pulses/` halt a sound cluster.

By reading, late or repeated PUTs and a slow or throttled bucket stop no sound process: a late PUT fails its condition, and only two reads of a lower count stop one.
A process on a copy that swaps the copy's roster before it stops makes its peers distrust theirs, until they are restarted. They cannot tell which store is the copy.
The original script passes on a release build.

In the simulation, pulses were unwritable for 200 s under writes, which failed none but one that met a killed node. All pulses were also deleted under writes to 2,000 namespaces. About two seconds' worth of writes failed,
their namespaces were claimed again, and all later writes succeeded. The original script passes with the reads of the pulse, with and without a lease.
