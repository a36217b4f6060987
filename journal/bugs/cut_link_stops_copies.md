# One cut link between two nodes stopped every copy and branch between their namespaces

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_copy_goes_around_a_cut_link_between_its_two_owners` and `a_long_copy_keeps_its_hold_when_the_link_to_its_source_is_cut` in `testing/simulation/tests/scenarios/cut_links.rs`

## How it showed

An independent tester of the core found it, on real processes. It dropped the packets between the owners of a branch's source and destination. Writes and queries went through a third node, but the branch got a 503 until the link healed. That broke promise L11.
The 503 also named the other node's address.

## Cause

Only clients' requests had a detour. The destination's owner called the source's directly, to have it described and to renew its hold. So did a sweep that asked an owner to visit a namespace.

## Fix

Once such a call has gone unanswered, the next begins with a ping. If that is not answered in 250 ms, up to three witnesses are asked, and the first that reaches the callee [passes the call on](../../crates/cluster/src/process/calls.rs).
Handovers, placement and following are not detoured, since another node or the bucket serves instead. The transport's reasons now go only to the log.

An older build that is asked to pass a call on does nothing and says so, and the call then goes directly, as it used to. So a detour needs a caller and a third member of this build, and any callee.

The case that showed it now gets its branch in 3.6 s. It also gets it with one node and the indexers on `ae91e24a`.

## Cost

Peers have a new message. The first call over a cut link still fails, after about four seconds, and each later one waits 250 ms. A sound link costs nothing, but for one ping after a call that was given up.

## Attempts to break it

An independent tester made 50 runs under load with links that were dropped, refused or cut one way, some with `ae91e24a` among the members. None lost a write or gave a stale answer. Copies went around the cuts, also when the bridging node was stopped or paused.
