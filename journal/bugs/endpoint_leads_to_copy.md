# A node whose endpoint came to lead to a copy of the bucket lost writes, and stayed stale

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_node_whose_endpoint_comes_to_lead_to_an_old_copy_stops_and_is_replaced`, `a_node_that_is_led_to_a_copy_without_pulses_stops`, `a_pulse_that_is_deleted_or_damaged_is_written_anew` in `testing/simulation/tests/scenarios/other_stores.rs`
- **Left:** If a running node's endpoint is switched to a copy of the bucket, the writes that it acknowledges in about the next second are only in the copy, and a copy that has its very latest pulse is noticed only once the roster changes. Nor is a copy noticed that lacks the pulses, if every process is led to it at once. `no_write_is_acknowledged_in_the_first_second_on_a_copy` and `a_whole_cluster_that_is_led_to_a_copy_without_pulses_stops` are expected to fail.

## How it showed

An owner's endpoint was switched to a copy that was five seconds old. It acknowledged a batch that only the copy got. Once evicted, it went on answering from old state, since the
copy's roster still listed it.

## Cause

A quiet roster never changes, so an old copy of it looked current.

## Fix

Each process raises a count in an object of its own once a second, by compare-and-swap. If that fails and two reads show a lower count than it has saved, it proves nothing and takes
no write from then on, and the others evict it. It stops for good, since a replica that caught up would otherwise pass for the original. A process also distrusts a roster that is older than
one that a peer has seen, and takes no write while its last read of the roster was distrusted. The case that first showed the bug passes.

What is left cannot be closed by any request. A copy that is exactly current gives the same reply to each as the original would. Making each write wait for a pulse would
double its latency, and would only shorten the time: the switch can come between that pulse and the write.

## Cost

One small PUT a second for each process, about $13 a month on S3, and one more round trip when a process founds a cluster or stops. A crash leaves an object of under 100 bytes.

## Attempts to break it

A copy that lacked the pulses broke it on real processes: the owner wrote its pulse anew, and still acknowledged a write 6 s later. Now a process that misses its pulse has
three peers look for a new object, and stops if one cannot find it. If they all moved with it, it goes on. Stopping then too would let one deletion of `roster-pulses/` halt a sound cluster.

By reading, late or repeated PUTs and a slow or throttled bucket stop no sound process: a late PUT fails its condition, and only two reads of a lower count stop one.
A process on a copy that swaps the copy's roster before it stops makes its peers distrust theirs, until they are restarted. They cannot tell which store is the copy.
The original script passes on a release build.
