# Evidence that a lost node has ended

## The problem

With [sponsors](../docs/operating/failures.md#sponsors), a node that is lost together with a quorum of them cannot be told from one that is frozen, so nobody may take its namespaces.
The commonest such loss is also the most ordinary: every process is killed, and started again. That recovered by itself before, and must still, even if the disks were wiped.

## The choice

Each process puts a *place* in the roster, and judges evicted processes by its own place and its own kernel. [The guide](../docs/operating/failures.md#what-recovers-by-itself) lists what counts.
The protocol sees only a trait with one question, so the simulation answers it from its own table of machines.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who compares two places? | Only the newcomer itself | Any member could, from the roster. But only the newcomer can see that the old process still exists beside it, which must overrule a name. |
| What does the cache folder hold? | A token for each process that has locked it | One token for the folder. Every machine made from an image of it would then take all the others for dead. |
| How many tokens? | 262,144, in 2 MiB at most | Sixteen was the first thought. A process that keeps failing to join would push out the only token that matters. |
| Which lock? | A file of its own | The disk cache's lock is not taken under `--cache-disk 0`, and lasts only as long as the cache, not the process. |
| Which namesakes does `--exclusive-name` end? | Those admitted before this process first was | Any. A force-deleted pod that wakes and rejoins would then declare its live replacement dead. |
| How is a process id found to be gone? | Signal 0, and then its start time | Its absence from `/proc`, where `hidepid` hides live processes too. |
| Does a process that exists overrule `freshet fence` and `--presume-dead-after`? | No | The first design said yes. But members on other machines cannot see it, and would presume all the same, so the outcome would depend on who shares a kernel. Both are the operator's own decision. |
| What does `freshet fence NAME` end? | The evicted processes of that name in its first read | Those in the roster that it swaps, 4 s later. A live successor that was evicted in between would be among them. |
| How do `dev` and `bench` ask for sponsors? | A variable | A flag, which older builds refuse. The benchmarks must still start those. |
| How does a pod learn its zone? | The label that Kubernetes copies from its machine since 1.35 | An init container that asks the API server needs a cluster-wide role, a token and a second image. |

The hardware UUID is the weakest kind. Only root can usually read it, and some firmware gives all its machines the same one, so known placeholders are ignored.
The test machine has none, so only unit tests cover it. Nothing here has run under Kubernetes, systemd or Compose: the tests imitate a new container by changing the roster's places.

## Measured

Seconds until a write succeeds, under `freshet dev --nodes 4 --latency 100-200`. Each is one run of a debug build, on a machine that was four times overloaded. Paused processes stand for machines that vanish.

| Event | Seconds |
|---|--:|
| The owner is paused | 2.2 |
| The owner and one sponsor | 2.8 |
| The owner and two sponsors, from the start of `freshet fence` | 6.1 |
| The same, under `--presume-dead-after 10s` | 12.3 |
| Every process is killed and its disk wiped, from the restart | 10.0 |

A write to an unfenced node's namespace is held for 25 s before its 503, like any that waits for a takeover. That lets it ride out the wait for evidence.

## Testing it

A prototype passed 500 seeds with the fence taken out. A node that is struck alone is fenced by its sponsors' word before any successor could write.
So the simulation got two faults, in [`sponsors.rs`](../testing/simulation/src/faults/sponsors.rs):

- **Marooning** cuts an owner and about a quorum of its sponsors off from the bucket, and freezes them with their clocks. Cutting them off is not enough, since they stop saying yes after a second.
  They wake *still cut off*, and are queried at once. Some sponsors stay reachable by the claimant, which tests that their word binds them.
- **Vanishing** kills such a group without evidence, and a simulated operator then runs the real code of `freshet fence`.

In some runs every evicted process is presumed dead, and no clock stands still. Those test that wrong evidence alone does no harm.

The first version of marooning failed 3 seeds of 300 by its own mistake: it kept the cuts until a probing client had finished, and that client was waiting for the cuts to end.

| Planted bug | Seeds until it was caught |
|---|--:|
| `claim-without-fence`, `fence-one-too-few`, `strike-evicted-sponsor`, `one-yes-is-a-quorum` | 1-4 |
| `sponsor-always-says-yes` | 14 |
| `join-roll-call-under-way` | 87 |
| `count-new-sponsor-at-once`, `yes-after-ending` | about 110 |
| `sponsor-forgets-its-word` | 194 |
| `count-dropped-sponsor` | 244 |

Three of those need a change of sponsors. Plain marooning did not soon catch `count-dropped-sponsor`, since it takes its group from the roster, and the bug is in counting a process that the roster does not name.
Holding the owner's swaps while its sponsors rejoined did not soon catch `count-new-sponsor-at-once` either. What worked was to turn the choice round: stop a sponsor, strike at the swap that replaces it,
and maroon *everyone except* the fewest sponsors that can fence the owner.

`FRESHET_SPONSORS=3` gives the staged tests sponsors in place of their lease. At first 24 of 437 failed, none by a wrong answer. Two showed that a partition cost up to 65 swaps of the roster where 40 are allowed,
and one that nobody replaced a lost floor of the roster. Several started on the objects of another simulated world, whose processes had left no evidence, so simulated names became exclusive.

At `295571dd`, 14 scenarios and three tests of membership still failed with sponsors. None showed a wrong answer or a lost write. These now pass:

| Tests | Why they failed | What changed |
|---|---|---|
| `pools::a_node_does_not_follow_an_indexer_back_into_a_split` | [A fault of the system](bugs/sponsors_across_a_split.md). | The choice of sponsors. |
| `damage::ruled_out::an_owner_that_believes_an_old_head_…` | It makes a new owner by a query, but until the old one is fenced, a query is answered without a claim. So the newer write was in the very slot that the test empties, and nothing was left to rule the old head out. | It waits for the fence. |
| `regressions::an_owner_that_may_be_stale_…` | It took a node that was trying to claim for the owner. | Likewise. |
| `regressions::a_node_that_is_deposed_while_it_opens_…` | It pauses a node together with its sponsor, so no true evidence allows the takeover. `scenarios/fencing.rs` shows the refusal and the recovery. | It presumes death. |
| `health::nobody_gives_way_when_the_whole_network_…` | It allows no swap, and the first node chose better sponsors 4 s after the last had joined. | It begins after that. |
| `health::nobody_is_evicted_when_the_bucket_turns_slow_…` | It allows no swap, and idle nodes gave their sponsors up after five minutes. | They draw tickets. |
| `clocks::a_rolling_restart_…`, `deadly_requests::a_read_that_kills_its_node_counts_…`, `copy_sources::nor_do_they_keep_…` | They need a request to wait for the roster. | They take no sponsors. |
| Three of `membership::freshness` | They are about the lease. | They take one. |

Five still failed. Each also failed with neither sponsors nor a lease:

| Tests | How | Failing seeds: lease | Neither | Sponsors |
|---|---|--:|--:|--:|
| Two of `followers::…_that_skipped_heads` | Writes in quick succession fill a backlog of 8 KiB before it is folded, and one gets a 429. The counts are for the deleted namespace. | 0 of 40 | 1 | 1 |
| `late_owners::…_share_one_budget_…` | Without a lease, a probe takes two round trips. The slowest query takes 1.40-1.51 s in place of 1.23 s, and 1.5 s are allowed. | 0 of 24 | 4 | 2 |
| `followers::…_through_a_takeover_…` | By reading, likewise. It takes up to 603 ms with sponsors and 855 ms with neither, and 500 ms are allowed. | 0 of 40 | 40 | 18 |
| `traps::writers_at_the_backlog_limit_…` | A write to the evicted node itself gets a 503, where a 429 is expected. | 0 of 40 | 30 | 29 |

Which tests fail changes from build to build, since some depend on the timing of their seeds. The first two passed once a commit took one round trip.
The other three had limits that assume a lease. They keep those under one, and otherwise allow for the second round trip, and for the evicted node's 503.
A new failure turned out to be [a fault of the system](bugs/trial_dropped_while_failing.md). CI now tells every story both ways, but for one in which a change of sponsors meets [an open bug](bugs/misled_pair_stops_sound_node.md).

## The models

`model/check --quick` gained 51 searches, of about 7 million states in all. At its full size, `sponsors.pml` needed about a million states to find most planted mistakes.
With one peer it finds all thirteen, in at most 33,225. One choice of sponsors in place of two took a mistake of `evidence.pml` from 2,451,485 states to 86,356.
