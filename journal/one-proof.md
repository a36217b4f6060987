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
