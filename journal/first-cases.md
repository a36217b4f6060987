# The cases that first showed the bugs, run together

Most of [the bugs](bugs/README.md) that were known at `2dae3d4` came with a case that showed them on real processes. Those cases are not in this repository: each bug's file names the test that stands for its case.
Each fix had been checked against its own case. This page records all the cases on one release build, and then variations of them.

They ran on one machine of 32 cores, with a load average of 100 to 250 from other work. Each had a network namespace of its own. Up to 70 ran at once, and those that need much CPU shared ten cores.
Where the lease could matter, a case ran both with the default and with `--lease 1s`.

## Results

| Build | Runs | Passed | Did not |
|---|--:|--:|---|
| `2ccaaba` | 198 | 192 | `plain_resend` twice; the case of every damage four times |
| `707c8d5` | 198 | 194 | `plain_resend` twice; the case of every damage once; `keyed_writes_after_a_stop` |
| `1c6e50c` | 197 | 192 | `plain_resend` twice; the case of every damage twice; `restored_types` |
| `69a4e38`, on all cores at a load of about 75 | 198 | 195 | `plain_resend` twice; `keyed_writes_after_a_stop` |

That covers every bug that has a case, in each of its forms, and the further cases for damaged seals, foreign heads, late and repeated requests, purged copies, flaky indexers and withdrawals.
`lost_roster`, `late_purge_after_a_storm` and `small_errors` have none. `entry_over_4_gib` passes because its write is refused.

- **[plain_resend](bugs/plain_resend.md)** must fail with the default settings, as its file explains.
- **[restored_types](bugs/restored_types.md)** had been broken again by a later fix. It was mended, and passes on a development build.
- **Every kind of damage to every object** opens 673 namespaces at once after a crash, and allows ten seconds. On `2ccaaba`, five such runs shared the ten cores with other cases, and four failed with 503s ("still opening", "cannot prove that it is fresh") and 429s.
  Two of those were run again with only each other and one more case, and passed. Opening such a set alone took 4 to 7 s, and 6 to 11 s of CPU, so the margin is small. On `707c8d5` one run of five failed: 58 repaired namespaces were still opening.
  On `1c6e50c` one failed with the same 503s. Another proved nothing: its node was evicted while the namespaces were being written, and a connection broke. Both passed when run again without the other cases. No run gave a wrong answer.
- **[keyed_writes_after_a_stop](bugs/keyed_writes_after_a_stop.md)** proved nothing on `707c8d5`, because some of its 4,000 writes a second failed before the stop. It does not say with which status.
  It was left out of the run on `1c6e50c`. A copy that prints such failures ran on a development build of that commit instead, and had none, but its slowest write took 18.8 s.
  On `69a4e38` it failed: the connections of 2 of 81,551 writes around the stop were closed unanswered. That was [small_port_fails_handover](bugs/small_port_fails_handover.md), which has since been fixed.

On `2ccaaba`, fifteen runs of the searches for new bugs passed too: a lying store, reused caches, large copies, late requests in four more forms, changing leases, cut links, flipped replies, odd JSON, and random vector searches and large namespaces.
The random queries failed, because their model still has the old rules for conditions, scores and dropped words. They were run again with those rules mended, as below.

## Variations

Each ran once, on `2ccaaba` unless it says otherwise.

| Variation | Outcome |
|---|---|
| 21 kinds of change, in four states of the namespace, each sent twice under a key or with retry counts in either order. The namespace was deleted or loaded again between the two. So were the nodes killed, stopped or left to release it | No call took effect twice. Found [resent_update_describes_the_present](bugs/resent_update_describes_the_present.md) |
| 24 odd keys and retry counts | An empty key, or a count that cannot be read as a number, counts as no header. The others stopped the duplicate |
| Ten shapes of abandoned write, such as chunked or followed by a megabyte, ended by a close or a reset, at an owner and at a router | None was applied |
| Ten more ways to spoil a key file | The removed key was refused each time. After a read that never returns, no key of the file works until a restart |
| 17 wrong replies to a PUT, for six kinds of object, on the first to third PUT | All 306 namespaces stayed whole |
| Six kinds of damage to a floor; every kind of damage beside three replicas | No wrong answer |
| Every kind of damage, with a second damaged object | Five of 333 cases went wrong. Each had a lost or old head beside a lost or damaged floor: see [missing_head](bugs/missing_head.md) and [wrong_head](bugs/wrong_head.md). After the fixes in `1c6e50c` three did, all with an old head, and no sound object was deleted. With a later epoch's log counted too, one is left: a lost change of `read_only`, which leaves no object to show it |
| Every kind of damage to what `2dae3d4` wrote, once each namespace has been opened | 11 of 366 went wrong: an entry or receipts of another namespace [are believed](bugs/older_objects_name_no_owner.md), since those of that build do not say whose they are |
| The same, before any is opened | 34 of 300, since there is no floor yet either |
| Eight extreme namespaces that `2dae3d4` wrote, on a node and an indexer of 1 GiB | Seven were read, branched, exported and deleted. One found [old_directories_fill_memory](bugs/old_directories_fill_memory.md) |
| Random queries against brute force, on namespaces that `2dae3d4` wrote | Of 4,354, one differed, in a highlight's marks. Three orders differed within rounding |
| The same on `1d58d14`, with no upgrade | Of 12,524, one differed in [a highlight's marks](bugs/highlight_marks_too_much.md), and one because a score stops at 1e300. Eleven multi-queries that rank by an attribute came in another order. In 8,770 more queries the parts of each such query were checked alone: their scores agreed to seven digits, or stopped at 1e300 |
| 2,950 random writes on `1c6e50c`, mostly three at once | All took effect in some order, but for a refusal that the model lacks. In an earlier run one such three fitted no order. That [seems to be a gap in the model too](suspicions.md#concurrent-writes) |
| 69 odd files for `freshet import` | Each was refused, or stored as documented |
| Eleven ways to remove a value, indexed or not and with a follower or not, and then a purge | No object and no cache file held it once the purge said that it was done |
| One node of three is refused one kind of object, twice, once writes waited for the floor | No write was lost, and service came back within 2 s of each end. If only the log, the floors or reads of pulses are refused, the node keeps its namespaces and their writes fail meanwhile. For the log, `2dae3d4` does the same |
