# Trying to break sponsors and the sieve

A reviewer who wrote neither [sponsors](sponsors.md) nor [the sieve](sieve.md) tried to make them lose a write or answer wrongly, on real processes of `1063bd29`.
Within the documented assumptions, they did neither. The faults that turned up are all in recovery.

In the tests of freshness the bucket took 100-200 ms. Everything ran on six cores of a machine with a load of over 100, so the times are rough.

## What was found

| Finding | How to see it |
|---|---|
| `freshet dev` said "ready", but 6 of 8 namespaces took no writes. No namesake or cache lock spoke for the nodes that were not started again. `fb95f46f` is its fix. | `dev --nodes 5`, write, kill everything, change the boot id, and `dev --nodes 1`. |
| `freshet fence` reported success and did nothing, since nobody had yet evicted the lost nodes. It had to be run again. | Kill every process, run `fence` on all of them, and then start nodes with new names on other machines. |
| The 503 that names `freshet fence` took 25 s for a write, and 10 s for a query or metadata. A client with less patience sees only a timeout. | The same. |
| When two of three processes vanish, writes wait 6.3 s. The goal is 5 s, and it takes 3.5 s without sponsors. The cause was not traced. | Three nodes and no indexer; pause two. |
| One node exited with no message, during or just after a freeze of 15 s. **This is unexplained,** and its exit status was not recorded. It may have been the rig, which patches the vDSO. | It did not recur in five more fault runs, or in 480 freezes aimed at it. |

## Freshness

### By reading
The review looked for state that is shown without a proof begun after the request, for reads that go backwards, and for a claim without a fence. It found none. Three suspicions were wrong:

- *A ticket is drawn before the state is read.* That is enough, since the state can only gain entries that a successor replays.
- *A copy of a running `dev` folder would tell the original's sponsors to disown its nodes.* The copy refuses to start, as it did before, and the original stayed fast.
- *A copied cache folder vouches for a live process.* A copy of an idle folder does not. A copy of one in use does, as the guide says.

### Under faults
Each write adds a row to one of four lanes, and deletes that lane's last row. An answer is stale if it lacks a change that any client had seen, or had acknowledged, before the query was sent.
Each write also adds a row that is never deleted, and all of those are looked for at the end.

A preloaded library stops a frozen process's clocks, and can give each process a boot id of its own, as if on its own machine. Queries are put in a frozen node's sockets just before it wakes.
As a control, the earlier build under `--lease 1s` gave 13 stale answers in 30 s.

Six runs had 85 faults on two to five nodes and an indexer, with half of the namespaces pinned. The faults were group freezes, staggered waking, group kills, `freshet fence`, rolling restarts, freezes during a node's orderly stop,
and namesakes of frozen nodes. One run mixed 0, 1, 2, 3 and 5 sponsors. **None of 292,715 answers was stale, and none of 10,963 acknowledged writes was lost.** No link between peers was cut.

Then three nodes were all paused, and replaced on the strength of *wrong* evidence:

| The replacements had | Clocks | Taken over | Stale answers |
|---|---|---|--:|
| Copies of idle cache folders, which are rightly no evidence | frozen | no | 0 |
| Copies of folders in use; `--exclusive-name`; `freshet fence` | running | yes | 0; 0; 0 |
| Copies of folders in use; `freshet fence` | frozen | yes | 12; 12 |

The last row is the limit that [the guide](../docs/operating/failures.md#what-recovers-by-itself) states. It also shows that the rig would notice a missing fence.

### Times
One run each, until all of ten namespaces took writes again.

| Fault | Seconds | Goal |
|---|--:|--:|
| One; two of four nodes vanish | 2.3; 2.7 | 5 |
| A zone of three, with nine nodes; with six and three indexers | 2.3; 2.5 | 5 |
| Two of three nodes, with an indexer; without | 2.5; **6.3** | 5 |
| All are killed and restarted with no disk: on the same machine; after a reboot; at new addresses too | 12.3; 12.3; 9.7 | 15 |
| All are replaced under new names, with `--presume-dead-after 5s` | 13.1 | |

The first attempt gave 6.4-6.6 s for the first two rows. That was the client's own timeout of 6 s at the paused node, so writers now avoid the victims.

With one sponsor paused, killed or stopped, and then back, no second's p99 was over 12 ms, at about 350 queries a second. It was 6-8 ms with no fault.

## Recall

Twenty-four kinds of data were aimed at what the bounds assume:

| Aimed at | Data |
|---|---|
| Rounding | Tight islands far from the centre, a narrow cone, one huge coordinate, nested clusters of eight scales, values near 1e-17 and 1e15 |
| Bounds on lengths | Lengths over many orders of magnitude, outliers, Cauchy coordinates, rays, zero vectors |
| The rotation | A line, a curve, two coordinates in use, sparse bits |
| The edge of an answer | Shells of almost equally far rows around each query, and groups of copies, which fail together |
| Queries unlike the rows | At the centre, very far away, opposite to all rows, between two clusters |

Each was compared with brute force at top 1, 10 and 100, under three filters, and over five pages of a cursor.

| Sets | Result |
|---|---|
| 96: each kind under both metrics, with 39,000 rows of 128 dimensions and 12,500 of 400 | The lowest of 760 means, each of 20-60 queries, was 0.992. |
| 8 of 96 to 3,072 dimensions: warm, after five rounds of overwrites and deletes, and with a cache of 2 MiB | At least 0.997, but for one miss in 60 at top 1. |
| That class and its relatives again, with 1,500 queries each and up to 78,000 rows | At least 0.999. At most 2 answers in 1,500 lacked half their rows. |

Each of 12,400 rows was found by its own vector. No answer was short, repeated a row, or had one that was deleted or did not match.
Not tried: `f16`, segments of millions of rows, and segments of earlier builds.

## Again, with the wider sieve and the AVX2 kernels

On `b2ad7e0c`, each kind was run under AVX2 and under AVX-512, at 66 to 3,072 dimensions. The lowest mean in those 48 sets was 0.997. Four sets with 1,500 queries each gave 1.000 under AVX2.

Two more fault runs had no stale answer in 127,267, and lost none of 4,382 writes. One had the seed of the unexplained exit, which did not recur.
