# A frozen node answers from old state if the roster and its floor are both put back

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_node_that_slept_through_a_rollback_trusts_no_older_roster_than_its_peers_have_seen`, `a_node_that_slept_through_a_rollback_refuses_even_if_no_peer_is_left_to_tell_it`, `a_node_that_slept_through_a_rollback_refuses_if_the_rosters_floor_is_gone_too`, `a_node_that_slept_through_an_adoption_trusts_no_roster_from_before_it`, `a_node_that_knows_that_it_slept_refuses_even_if_the_floor_goes_back_too`, `a_node_whose_reads_were_held_up_refuses_even_if_the_floor_goes_back_too`, `a_floor_that_keeps_vanishing_raises_no_false_alarm_while_nodes_restart_in_turn`, `a_node_whose_clock_stood_still_refuses_if_the_floor_is_lost_damaged_or_older_still`, `a_sound_owner_replaces_a_lost_floor_and_then_stops_reading_its_head`, `nobody_builds_on_a_roster_that_is_older_than_its_floor`, `a_rosters_floor_that_is_damaged_fails_nothing_and_is_replaced` in `testing/simulation/tests/scenarios/old_rosters.rs`; `verify_reports_a_roster_from_before_an_adoption_and_none_that_was_just_adopted`, `no_process_joins_a_roster_that_is_older_than_its_floor`, `a_roster_that_is_lost_damaged_or_old_is_reported_and_adopting_by_force_mends_it` in `crates/freshet/tests/cluster/location.rs`. Expected to fail: `a_node_whose_clock_stood_still_refuses_if_the_floor_is_put_back_exactly_as_it_knew_it` in `testing/simulation/tests/scenarios/old_rosters.rs`
- **Left:** If a node is frozen together with its clock and is evicted, and then both the roster and its floor are put back exactly as it last read them, it can answer from old state, until a peer tells it of a newer roster. So can a node that is evicted, replaced and put back in that way between two of its reads of the roster that were sent, and answered, under 0.8 s apart.

## How it showed

A node slept through its eviction and a rollback of the roster, and then served a deleted row for good. And when all nodes started on an old roster, each namespace whose
head named a later member got a 503, with no alert.

## Cause

A version that a peer or a head mentioned only prompted another read, whatever that showed.

## Fix

A read that is sent after a peer has mentioned a version, and shows an older one, is distrusted, and the process does not write on top of such a roster. A version that only a head mentions
raises `FreshetRosterDistrusted` and says what to run, but stops no other namespace, since that one head may be what is wrong. `freshet adopt --force` mends it. Both cases that first showed the bug pass.

A node that slept through everything, and that hears from no peer, reads the very roster that it last knew. So the roster has a floor of its own, `roster-floor`, which holds a version that it has reached.
Whoever swaps the roster raises that, and a new owner makes sure of it before it acknowledges a change. A query needs a read of the floor beside that of the roster, and a higher version there counts like one that a peer has mentioned.
Every swap of the roster follows a read of the floor too, and a process that starts on a roster that is older than its floor exits, and says what to run. `freshet verify` reports such a roster. With a lease, a node reads the floor only while something waits for a proof, or once its lease has run out.

The floor may be lost too, or go back, or be that of a cluster that was adopted since. But a successor claims a namespace's head before it acknowledges anything. So a process counts its *blind spots*:

- a gap between the sending of two answered reads of the roster, or between their replies, that is longer than 0.8 s and than its lease, as after a pause or an outage;
- a floor that is missing, damaged, another cluster's, or lower than it was;
- a floor with a new *origin*, a random number that is drawn by whoever replaces such a floor. That tells a node which slept through the repair too.

After each, an owner answers only once it has read its own claim in the head. If it finds a successor's there, although its roster still shows it, that roster is old, and is distrusted.
No floor stops a sound cluster: its owners find their claims, and the floor is replaced. All this only withholds answers or ends a tenure, as a crash would, so the models of ownership are unchanged.

A node that was frozen with its clock has no blind spot, and answered until a peer's next ping. Now [it asks its peers](stale_query_during_inquiry.md) beside each read that is to serve as a proof. The test with a living peer failed without that.

### Why the rest stays

In what is left, the node's clock, its peers' silence and both objects that a warm query reads are just as they would be had it never stopped. In that other history it must answer, and the brief allows the query
no read of its own. A third shared object would only add one to the list of those that must be put back. The same goes for the head, since a restore of the whole bucket is [a copy that is exactly current](endpoint_leads_to_copy.md).

## Cost

While queries or writes wait for a proof, a node makes twice the reads: up to 200 a second, about $100 a month more. A query without a lease waits for the later of two replies.
Each change of the roster waits for a GET of the floor, unless one was sent in the last 0.8 s because a peer was suspected. A failover takes up to one round trip longer. It is followed by a GET and a PUT. Each node makes a GET before its next new namespace acknowledges a change. The floor is a new kind of object, of under 100 bytes.
After a blind spot, the next request to each open namespace waits for one more round trip, in which its head and its floor are read. While the roster's floor is unusable and cannot be written, every request does.

## Attempts to break it

Read, and not run: a node that starts on an old roster beside live ones stops swapping it once it has heard of a newer version. The original script passes on a release build, with a paused node too.

With the roster's floor, these were run on real processes and gave the right rows: an upgrade from `2dae3d4`, a restore of the whole bucket in place, a restore under a new prefix with `verify` and `adopt`, `adopt --force`
on an old roster and on a lost one, and a new cluster founded beside a leftover floor. `doctor` passed, and so did rolling restarts that turn the lease on and off.
In the simulation, a floor that could not be written for 200 s held up only the writes of new owners, and they were normal when tried 30 s later.

The check from outside broke it on real processes, with the floor intact. A process that started on the old roster joined it without a look at the floor. That brought it up to the floor's version, and a node that then woke
served a deleted row for good. Hence the read before every swap.

A floor that was lost, or written *after* an adoption, said nothing to a sleeping node, which returned a deleted row. Both were staged in the simulation, and led to the look at the head.
To refuse on such a floor was weighed and dropped: one stray floor of another cluster would then stop every node of a sound one.

Each new test was seen to fail with its part of the fix switched off. The original script and that of the check from outside pass on a development build.

Someone else broke the look at the head, in the simulation. A network that holds a node's reads and then delivers them all leaves no gap between the times at which they were sent. So for the five seconds that a read may take, a node
with a running clock could miss its eviction and a rollback of both objects, and it returned a deleted row. A gap between replies now counts too. Its test failed before that, and passes now. This was not staged on real processes.

These showed nothing in the simulation: a floor that vanished every 50 ms while nodes restarted in turn, and an outage of 1.5 s under 4,000 queries a second to 4,000 namespaces on two nodes. That outage cost about 4,080 reads of heads,
failed no query and evicted nobody. The slowest query took 1.0 s with a lease and 1.8 s without. But with a lease, the read of the head [breaks promise F6](small_promises_given_up.md).

These gave the right rows on a release build from before that last change: the guide's backup, restores in place and under a new prefix with an earlier roster, an earlier floor or none, and `adopt`. An earlier roster in place needed `adopt --force`, as its error said.
Rolling restarts from `f357e41`, back and forward again failed none of 4,211 writes, with and without a lease. After a kill, the median of five failovers was 1.90 s, against 1.67 s on `f357e41`. After a pause it was 2.56 s against 2.49 s.
A roster from before an adoption was not noticed if every process was stopped: `verify` passed it and a node starts on it, since the floor is another cluster's. By reading, that gives no wrong answer.
`verify` now reports a floor that is ahead of the roster by half of what an adoption skips, which no cluster reaches otherwise. An adoption goes beyond the floor's version too, so a roster that was just adopted raises no alarm.
The test fails on `9fc89dfd`, and passes now. A node still starts on such a roster, and then replaces the floor.

A third person only read the rule on gaps between replies, and found no fault. It can only add reads of heads.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). An owner and a follower were paused, or had their reads or only their replies held, with and without a lease. Neither gave a stale answer. An owner that was frozen with its clock, and woke on an old copy of the bucket, did for up to two seconds.
