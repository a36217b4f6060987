# Black-box fault runs

## The problem

The simulation shares its authors' picture of the system, and replaces the sockets, the S3 client and the disk. So the
promises also need a check on real processes, written from the promises and the API alone. `testing/faults` was written
without reading the implementation. [docs/guarantees.md](../docs/guarantees.md) says what it checks and how to run it.

## Keeping the search small without splitting by key

Porcupine gives no verdict beyond a dozen or so overlapping operations, and a write of unknown outcome overlaps
everything after it. A 30-minute run has about 7,000 of those. The options were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Split by row | Loses atomic batches, freshness across rows, filters, aggregates and namespace deletion: most of P2. |
| Leave writes in doubt open for ever | Each doubles the search. |
| **Whole namespaces of six rows, where each write also leaves a marker row** | |

The last audit lists the markers, which settles each write in doubt. One that was not applied leaves the history, so any
sight of it is a violation. Deleting a namespace deletes its markers, so there the model keeps a set of possible states,
and the client waits out the late window before it goes on. Recall needs many rows, so the two large namespaces have one
writer each, and their order is known. A record of 370,000 exchanges (211 MB) is checked in 17 s and 320 MB.

## Runs

All with the bucket at 100-200 ms, four nodes, and a second audit after everything was killed and every cache wiped.
The local ones shared a 32-core machine at a load average of 35 to 160, or less for the last two. Recall is the lowest mean of any kind of filter.

| Run | System | Faults | Writes acknowledged | Reads checked | Recall | Violations |
|---|---|---|---|---|---|---|
| `run`, 30 min | 69c560f | 455 | 63,747 | 245,871 | 0.998 | none |
| `run --lease 0`, 30 min | 69c560f | 410 | 50,569 | 130,831 | 0.997 | none |
| Seven machines, 10 min | 69c560f | 41 | 21,176 | 83,856 | 0.998 | none |
| Seven machines, 4 min | 69c560f | 21 | 5,441 | 20,959 | 0.998 | none |
| `run --seconds 1500`, with the longer faults | c966c1d | 303 | 58,349 | 223,751 | 0.999 | none |
| The same with `--lease 0` | c966c1d | 292 | 40,034 | 103,365 | 0.998 | none |
| `run`, 30 min, after the last fixes | 85c17f6 | 357 | 64,988 | 250,776 | 0.999 | none |
| The same with `--lease 0` | 85c17f6 | 340 | 48,833 | 127,843 | 0.998 | none |

The seven machines had two cores each: the emulator, four nodes, an indexer, and the clients (`record --late-window 30000`,
`audit`, `check`). The first run there had 13 partitions, 7 of them one-way; 15 losses of power with unsynced writes
dropped, three of them on the bucket's machine and five on all nodes at once; 2 pauses; and 11 jumps of a wall clock by
hours or days. Its faults came one at a time, so no clock was wrong during a takeover. In the second, every node's wall
clock jumped by up to a day every two seconds, under partitions between nodes, from the bucket and from the clients.

The runs on 85c17f6 were each made once. Their figures add the small namespaces to the large ones, and the writes include
conditional and by-filter ones. Both records also went through a script that shares no code with the checker, and was not kept. It
required that every error has a documented form, no refused write is ever seen, no search returns a row older than an
acknowledged overwrite or delete, every acknowledged marker is counted unless its namespace is one that gets deleted, and
a key always gets the same answer. It found no violation in 630,512 exchanges, and did find the three that were planted.

Runs of 90 s on 386c138, at both leases and with 18 faults each, passed too.

The runs found no bug in the system. On 69c560f they did show two slow spots:

- After a SIGTERM to every process at once, and a restart 4 s after each had exited, no write succeeded for 16 s.
- A node on the losing side of a partition holds its clients' requests instead of refusing them at once, so a client
  does not learn to try another.

## Can it fail?

`cargo test -p freshet-faults` plants violations of each promise in small records. Bugs from
`testing/simulation/planted.toml` were also put into the real program, under `run --seconds 180 --freshet FILE`:

| Bug | Result |
|---|---|
| `no-proof` | Caught at 45 s: stale searches. |
| `merge-drops-tombstones` | Caught at 30 s: deleted rows came back. |
| `publish-without-receipts` | Caught: 13 namespaces were not linearizable. |
| `no-seal` | **Missed** at first. Caught at 37 s in one run after a fault was added that cuts a node off from the roster alone, so that it writes on after its eviction. |
| `no-quarantine` | **Missed** in both runs. It needs a node to be evicted while its lease still runs, and no local fault separates live nodes from each other. The simulation covers it. |

## What was wrong with the checker

- **The late window had a hole.** An abandoned write had to end by the acknowledgment of the next write sent after the
  window, which let it take its place just *after* that write. A planted violation passed. The model now forbids that
  order, and all the records above were checked with it.
- **Faults were too short.** None outlasted 8 s, and no client waited longer, so the nodes' own deadlines of 10 s and
  25 s were never reached. Now one fault in twenty lasts up to 32 s, and some clients wait a minute.
- **A record cut short showed effects without causes**, because a request was written down only when it ended. A run on
  c966c1d that was stopped after about 158 s, to make the change above, reported one history as not linearizable at
  154.9 s. That record was deleted unread, so the cause is inferred, not shown: cutting a passing record at 91 points gave
  the same report 6 times, always within 4 s of the cut. Changes are now recorded before they are sent.
- **Listings** were held to linearizability in the first trial, which passed. The API promises less, so since then a
  listing may run ahead of queries by a change that is under way.
- **That allowance was too wide.** A review found that any change under way excused any listing: a slow upsert let a
  listing omit a namespace whose deletion was sent only afterwards. Since 85c17f6, `extend_listings` lets only a deletion
  excuse an absence, and only a write a presence. A staged record of that case is now refused, and its correct twin is not;
  no test in the suite holds it. Only the runs on 85c17f6 were checked with this rule.
