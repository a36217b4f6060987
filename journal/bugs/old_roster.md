# After the roster was rolled back, a node answered from old state, or namespaces hung with no alert

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_node_that_slept_through_a_rollback_trusts_no_older_roster_than_its_peers_have_seen`, `a_node_that_slept_through_a_rollback_refuses_even_if_no_peer_is_left_to_tell_it`, `a_rosters_floor_that_is_damaged_fails_nothing_and_is_replaced` in `testing/simulation/tests/scenarios/other_stores.rs`; `a_roster_that_is_lost_damaged_or_old_is_reported_and_adopting_by_force_mends_it` in `crates/freshet/tests/cluster/location.rs`
- **Left:** If an old roster is put back under a running cluster, and its floor is lost, goes back too, or was replaced after an adoption, a node that slept through both that and its own eviction can answer from old state until it hears from a peer. `so_it_does_if_the_rosters_floor_is_gone_too` and `a_node_that_slept_through_an_adoption_trusts_no_roster_from_before_it` are expected to fail.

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
So a cluster that starts on an old roster now refuses all requests, until it is adopted. With a lease, a node reads the floor only while something waits for a proof, or once its lease has run out.

If the floor goes back too, every object that a query reads is as the node last knew it. Only the namespace's own objects could tell it more. That would take one more read for each
namespace and round of queries, and so one for nearly every query where there are many namespaces. It was not built, since the brief allows a warm query no read of its own.

## Cost

While queries or writes wait for a proof, a node makes twice the reads: up to 200 a second, about $100 a month more. A query without a lease waits for the later of two replies.
Each change of the roster takes one more GET and PUT, and each node a GET before its next new namespace acknowledges a change. The floor is a new kind of object, of under 100 bytes.

## Attempts to break it

Read, and not run: a node that starts on an old roster beside live ones stops swapping it once it has heard of a newer version. The original script passes on a release build, with a paused node too.

With the roster's floor, these were run on real processes and gave the right rows: an upgrade from `2dae3d4`, a restore of the whole bucket in place, a restore under a new prefix with `verify` and `adopt`, `adopt --force`
on an old roster and on a lost one, and a new cluster founded beside a leftover floor. `doctor` passed, and so did rolling restarts that turn the lease on and off.
In the simulation, a floor that could not be written for 200 s held up only the writes of new owners, and they were normal when tried 30 s later.

A floor that was written *after* an adoption says nothing to a node from before it. So it counts as lost for a node that sleeps through an adoption, if the earlier roster is then put back.
That was staged in the simulation, with `adopt --force` and no peer left, and the node returned a deleted row.
To refuse on such a floor was weighed and dropped: one stray floor of another cluster would then stop every node of a sound one.
