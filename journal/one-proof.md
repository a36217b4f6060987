# One proof: sponsors by default, no lease, and no inquiry

## The lease

**The problem.** There were three ways to prove freshness, and four flags to choose among them. On a bucket of 100 ms, a bare `freshet node` took 111 ms for a warm query,
against 1 ms with sponsors or a lease. The lease was the one setting that a single stopped clock made stale. Yet staged tests ran under it by default, and only a quarter of the seeds had sponsors.

**The choice.** A node takes three sponsors unless it is told `--sponsors 0`, and `--lease` is an error. Even `--lease 0` is, since whoever wrote that got no sponsors, and should read what has changed.
The price is that a node which is lost with two of its sponsors needs [evidence](evidence.md), where the old default needed none. Processes that restart in place give it through the kernel or their cache folder.
Machines that are replaced, or that reboot with no cache folder, need `--exclusive-name`, `--presume-dead-after` or `freshet fence`.

| Ways to meet the lease of an older member | Verdict |
|---|---|
| Refuse to join until no member has one | No code for takeovers, but two rolling restarts. And an evicted member's lease would still have to be waited out. |
| Keep the quarantines, timed from when each eviction was first seen | The shortest waits, but every view keeps a history for the sake of one upgrade. |
| **While the roster names a lease, a takeover waits 1.25 of it from when its roster was first seen** | Chosen. It needs one instant, and is never shorter than the quarantine was. The oldest member sets the lease to zero once no member has one, and it has been waited out. |
| The same, from the decision to claim | Tried first. A claim that was made again waited twice, and two stories ran out of time. |

Three fields are still written, always as zero or false, since `78f40ed8` cannot read a roster, a pulse or a joint question without them. A member's own lease of zero tells that build not to assume the roster's.

A follower's probe now always takes two round trips. Reading the head beside the log relied on a clock to stay within the grace period.

**A wrong guess.** I took the stories of a deposed owner to be about its lease. Three of them were about the successor's wait: without it, the successor's first floor raced the fault, and the namespace was rightly reported as damaged.

## The inquiry

**The problem.** A process whose pulse had stood still, or was missing, asked up to three peers to vouch for its store, and stopped if they denied it. Each read of the roster that served as a proof asked three peers for their version.
Together that caused [two](bugs/lost_pulses_stop_the_cluster.md) [open](bugs/misled_pair_stops_sound_node.md) bugs in which sound nodes stopped, to guard against a switch that the guarantees assume away.

**What is left.** A process stops if its own pulse goes back. Before it first calls a member, it has that member find its pulse, so a cluster on a copy never reaches the original. `freshet adopt` now asks that same question, and the challenges have gone.

| Case | Options | Chosen |
|---|---|---|
| The pulse is missing | Write it anew at once, or only after a sound read of the roster | The second. A copy from before the process started lacks its pulse, but has an older roster too. Written at once, the pulse would let a write be acknowledged there. |
| A peer has seen a newer roster than the bucket has | Distrust the bucket, as before; distrust it only while that peer is cut off; ignore it; count it as a blind spot | The last, once for each version. Owners check their heads, which still catches a roster that was put back. With either of the first two, one misled node can stop the rest. A peer is still believed once the roster's floor has been lost, until the roster next changes. Without that, a node that slept through a rollback evicted its peers on the old roster, and a test said so. |
| The mark of a deleter's pulse, in a deleted head | Delete it, and trust the cluster's id; delete it, and excuse nothing; keep it | Kept, without the record of retired pulses. It asks no peer. By reading, the first [loses entries again](bugs/copy_deletes_our_entries.md), and the second [leaves a namespace stuck again](bugs/deletion_misses_foreign_entry.md). A process that has deleted a namespace leaves its pulse for the hourly clean-up. A foreign entry that lands after that is reported. |

**What it gives back.** A node that wakes on a copy which was made while it slept, or is led to a current copy that lacks only the pulses, goes on there even if a peer knows better.

**A wrong guess.** I expected that deleting the inquiry would by itself mend `misled_pair_stops_sound_node`. Half of that bug was in the pings, as the next section shows.

## Two tests that failed

`a_node_that_is_led_to_a_copy_in_an_outage_stops_no_other` passed under a lease, and failed with sponsors when every clock had stood still. The misled node then had no reason to inquire, and was still choosing its sponsors.
That swap gave the copy a newer roster. Its pings carried the version to the sound nodes, which distrusted their own roster for good, and refused to swap it. Under a lease no node had a reason to change the roster.
So the product was wrong, and the test stays. It now runs with and without sponsors. Later changes took away the swap that it rested on, so it [no longer fails](retired-tests/merge.md#planted-bugs) without the mend.

`a_follower_answers_while_the_owner_is_paused_under_a_lease` did not fail because of the lease. [Its recorded failure](testers-after-format-6.md) came from a stall of the preferred node during the setup, after which the test paused a stand-in.
It also requires that a probe answered, which needs the owner to be still a member, and its writes have no key. So a stall of half a second at the wrong moment fails it in any mode. It stays, with sponsors.

## A lone process

**The problem.** A node with no peer had no sponsor, so each query read the roster. The lease used to serve that case.

**The choice.** The node names itself as its only sponsor, with a quorum of one, and gives its own yes under the condition that every sponsor has: a read of the roster in the last second. There is no new rule, message or stored form.

- **It is replaced** like a node that was lost with all its sponsors: on its own word that it has heard of its eviction, or on evidence of its end.
- **A second process joins** by a change of sponsors. The node stops counting itself before it sends that swap, and reads the roster until the new sponsor counts.

| Option | Verdict |
|---|---|
| Vouch whenever the roster shows nobody else, with no record | A successor would not wait. The model finds the stale answer as `BUG_LONE_WITHOUT_RECORD`. |
| For every lone node | A reboot with no cache folder, or a move to another machine, would need `freshet fence` where it needs nothing today. |
| Under `--presume-dead-after` too | That is the lease again, since one stopped clock would be enough. |
| In `freshet serve`, call the indexer over loopback | Just as safe, but four messages for each lone query, which the counted costs put at 27 allocations. |
| **Under `freshet serve` or `--exclusive-name`** | Chosen. Both supply the evidence. |

Under `--exclusive-name`, a broken promise and one stopped clock now make a lone node stale for up to a second, where a cluster needs three stopped clocks.

`sponsors.pml` lets the node name itself in any proposal. With `LONE`, one peer and two proposals it holds in 204,984 states, and it holds with two peers, and with three proposals.
The simulation's fault `Solitude` kills all but an owner, and freezes it, or makes it vanish, as the others return.
