# After the roster was rolled back, a node answered from old state, or namespaces hung with no alert

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_node_that_slept_through_a_rollback_trusts_no_older_roster_than_its_peers_have_seen` in `testing/simulation/tests/scenarios/other_stores.rs`; `a_roster_that_is_lost_damaged_or_old_is_reported_and_adopting_by_force_mends_it` in `crates/freshet/tests/cluster/location.rs`
- **Left:** If an old roster is put back under a running cluster, a node that slept through both that and its own eviction can answer from old state until it hears from a peer. `a_node_that_slept_through_a_rollback_refuses_even_if_no_peer_is_left_to_tell_it` is expected to fail.

## How it showed

A node slept through its eviction and a rollback of the roster, and then served a deleted row for good. And when all nodes started on an old roster, each namespace whose
head named a later member got a 503, with no alert.

## Cause

A version that a peer or a head mentioned only prompted another read, whatever that showed.

## Fix

A read that is sent after a peer has mentioned a version, and shows an older one, is distrusted, and the process does not write on top of such a roster. A version that only a head mentions
raises `FreshetRosterDistrusted` and says what to run, but stops no other namespace, since that one head may be what is wrong. `freshet adopt --force` mends it. Both cases that first showed the bug pass.

A node that slept through everything, and that hears from no peer, reads the very roster that it last knew. Only the namespace's head could tell it more, at one more read for each
namespace and round of queries.

## Cost

None in health.

## Attempts to break it

Read, and not run: a node that starts on an old roster beside live ones stops swapping it once it has heard of a newer version. The original script passes on a release build, with a paused node too.
