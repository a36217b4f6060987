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

- After a SIGTERM to every process at once, and a restart 4 s after each had exited, no write succeeded for 16 s. The nodes were holding requests that
  nobody could take, which is [since fixed](bugs.md): they exit in 2-4 s rather than 11-13, and the gap is 7-8 s.
- A node on the losing side of a partition holds its clients' requests instead of refusing them at once, so a client
  does not learn to try another.

## Nine machines, with replicas and the new cache

Five nodes, two indexers, the emulator at 100-200 ms and the clients each had a machine. The builds were of the development profile, so
assertions were on. Each run was made once. All but the first ended with a loss of power on every machine but the clients', wiped caches, and a second audit.

| System | Lease | Faults | Writes acknowledged | Reads checked | Followers' answers, by asking and by probing | Recall | Violations |
|---|---|---|---|---|---|---|---|
| d01e9e4, before queries were routed to followers | 1 s | 135 in 5 min | 8,827 | 107,843 | none | 0.998 | none |
| d630b89 | 1 s | 196 in 7 min | 11,101 | 123,553 | 31,233 and 563 | 0.999 | none |
| b8716de | 0 | 138 in 5 min | 4,912 | 25,611 | 4,833 and 209 | 0.994 | none |
| ed1cb9e, after the last fixes | 1 s | 228 in 8 min | 9,237 | 108,111 | 17,729 and 534 | 0.998 | none |

Every process ran under `testing/faults/machine.py`, which kills, terminates and pauses it, empties, swaps and damages its cache disk, and makes
the bucket misbehave. The other faults came from outside, one at a time but on top of those: partitions of 4 to 6 s among the nodes and from the bucket;
links with 150-350 ms of delay and 10% loss; disks capped at 20 operations a second; and losses of power. The count leaves out the time of day,
which was wrong by up to a day about half of the time on every node and indexer.

    machine.py --seconds 450 --gap 15 --move-clock --disk DIR -- freshet node ... --cache-dir DIR --cache-memory 4MiB --cache-disk 6MiB \
      --zone ZONE --backlog-limit 512KiB --grace 2s --purge-within 20s --idle-release 3s
    freshet-faults record run.jsonl --node URL ... --seconds 465 --late-window 30000

The caches had 2 to 16 MiB of memory and 6 to 256 MiB of disk, and among them used all three modes of I/O.

The last run had 64 pauses, 46 kills and terminations, 50 restarts on an empty, old or damaged disk, 21 spells of errors or delay in the bucket, 35 partitions (20 of them
one-way), 4 bad links, 5 slow disks and 3 losses of power. Nodes loaded 2.6 GB from their disks and 2.3 GB from the bucket, and found 83 files damaged or missing.
Probes answered 188 queries beside writes in doubt, and passed 186 on because of such writes. 379 first attempts were sent after their resend, and none was applied.
These counts of the nodes' work come from their metrics, read once a second, so they are approximate: a second reader counted 496 answers by probing.

No process crashed or logged an error, and the runs found no bug. What they leave out: several vectors, keyword search, split merges, upgrades, adoption and
the purge deadline. With `--lease 0`, 6,959 queries were hedged, about a quarter of all, and the first replica won four in five of those.
That is within the bound, since every restart refills a node's reserve, but it is mostly wasted work.

## Text, a second vector and split merges

A third corpus of 8,000 rows has a text and a second vector. Its writer changes `full_text_search` every 12 s, among three settings, so searches meet segments
with the right index, the wrong one, and both. The setting travels with a batch, so it has a known place in the corpus's order. BM25 is worked out from every live text for
each state that a search may have seen. The indexers have 24 MiB, which splits the largest corpus's merges. A run fails if it has none of any of these.

The first run of 60 s, with 17 faults, passed. It checked 287 keyword searches, 267 under a token filter and 597 of the second vector, across 7 changes of setting and 8 split merges.
Four bugs were then switched on in the real program, in one run of 40 s each:

| Bug | Result |
|---|---|
| `scores-count-hidden-rows` | Caught in 147 searches, the first off by 0.2%. |
| `text-index-of-old-setting` | Caught in 81 searches. |
| `split-loses-a-piece` | Caught: the count was 73 rows short. |
| A second index that takes rows to be in the order in which they came, which no seed of the simulation catches | Caught: recall fell to 0.08. |

## Nine machines, with branches, holds and the network threads

These runs of eec3f6b were made by someone who wrote none of it. The machines and flags were as in the earlier runs on nine, with 4 or 8 cores each and indexers of 24 MiB.
Two clusters shared them, one with a lease of 1 s and one with none. `testing/faults/holds.py` ran beside `freshet-faults`. It branches a namespace, makes the branch
read-only while writes race that, attacks it, asks for purges, and searches the emulator's objects for values that were deleted, overwritten or patched.

| Run | Lease | Faults | Writes acknowledged | Reads checked | Followers' answers, by asking and by probing | Recall | Branches; refused attacks; purges on request | Wrong answers |
|---|---|---|---|---|---|---|---|---|
| 12 min, of which 10 were checked | 1 s | 224 | 17,564 | 187,266 | 34,393 and 721 | 0.996 | 337; 769; 79 | none |
| The same | 0 | 238 | 13,731 | 64,463 | 11,614 and 286 | 0.993 | 254; 520; 72 | none |
| 2 min, with audits | 1 s | 27 | 3,968 | 43,328 | 8,046 and 108 | 0.995 | 66; 152; 16 | none |
| The same | 0 | 34 | 2,641 | 12,882 | 1,993 and 14 | 0.990 | 47; 94; 9 | none |

In the long run, 50 faults hit both clusters: 27 partitions (17 of them one-way), 4 bad links, 9 slow disks and 10 losses of power, three of them at the bucket. The rest were
`machine.py`'s, and 98 of those were restarts on an empty, old or damaged disk. The time of day was wrong on top of that. The short run had 5 partitions and 3 losses of power.

**One promise was broken.** In 2 of 118 orderly stops, both of an indexer, a network thread panicked after the process had left the roster:
`A Tokio 1.x context was found, but it is being shutdown`. Those threads use Tokio's timers, and nothing waited for them to end before the runtime did. The process now exits without shutting the runtime down.
No answer was affected. No process ended unasked, or logged an error.

Two mistakes in running them weaken these runs:

- **The long run has no audits.** The last loss of power was meant for every machine but the clients', and hit theirs too. That cut both records at about 600 s, so the checker
  reports `the run had no audits`, and nothing else. Most losses of power at nodes came after the cut. Only the 469 branches whose state was settled by then
  were audited, after every cache was wiped: each had just its rows, and no dead value in the bucket. Keep records where no fault can reach them.
- **Without a lease, the short run's first audit began before its load had ended,** and the two overwrote each other in the record. One broken line was left out of a copy,
  which then got the audit after the loss of every cache, and passed. With a lease, both audits were made and passed.

In the short run the bucket was searched about 90 s after the last fault, against a deadline of 86 s, and again after the last loss of power. It held no dead value.
The search does not see into compressed log entries or cache disks. `freshet verify` was stopped after 15 s, and had found its first 37 namespaces sound.
`holds.py` refused each of six violations that were planted in a record, but has not been run against a planted bug.

## Nine machines, with handovers all the time (2027-01-05)

These runs test the placement controller, the handover's overlap, the new routing and interrupted queries. They were made by someone who wrote none of that, once each.
Three clusters shared nine machines of 8 cores, with the flags of the earlier runs. Each had five nodes that took clients' requests, a sixth that kept leaving and joining
under new names, and two indexers. A node's weight changed at each start. Every run ended with an audit, a loss of power on all machines but the clients', wiped caches, and a second audit.

| System | Lease | Faults of its own | Handovers | Writes acknowledged | Reads checked | Followers' answers, by asking and by probing | Queries run again | Recall | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 9abf4da, release build, 5 min of faults | 1 s | 113 | 872 | 11,444 | 151,842 | 38,701 and 826 | 2,509 | 0.992 | none |
| The same | 0 | 107 | 472 | 8,630 | 44,052 | 9,319 and 681 | 676 | 0.991 | none |
| The same, with assertions | 1 s | 66 | 370 | 12,859 | 178,046 | 47,187 and 804 | 5,378 | 0.994 | none |
| 04ad2da, two fixes later, with assertions, 2.5 min | 1 s | 53 | 337 | 3,771 | 44,635 | 10,662 and 356 | 1,230 | 0.992 | none |
| The same | 0 | 50 | 167 | 3,516 | 17,395 | 3,497 and 253 | 414 | 0.992 | none |
| The same | 1 s | 27 | 140 | 4,920 | 59,721 | 14,522 and 306 | 1,633 | 0.994 | none |

A cluster's own faults were `machine.py`'s, with many more orderly stops: 145 plain ones, and 79 in which the node was killed or paused while it drained. Further faults hit all three clusters:
33 in the first run and 20 in the second. Those were 28 partitions (13 of them one-way), 12 links with 35% loss or 300 ms of delay, and 13 losses of power, two of them at the bucket.
The counts of handovers, followers' answers and queries run again come from the nodes' metrics, so they are approximate.

`freshet-faults` asks no hybrid query and has no nullable vector. So a further script kept three small namespaces with one writer each, and asked for keyword, hybrid and nullable-vector
rankings, counts and groups, some behind a filter slow enough to be interrupted. Each answer had to be that of a state between the last write acknowledged and the last one sent,
and none could go backwards. It checked 42,025 hybrid answers, among others. Neither it nor the script of the further stops is in the repository. `holds.py` passed beside one cluster in each run.

Eight answers were then doctored, one at a time, and each was refused: a stale read, a lost write, a refused write that was applied, a score, a count, a group's count, the order of a hybrid answer,
and a keyword answer given 10 s late.

No process crashed or logged an error, and no namespace was set aside. An orderly stop of a node took about 6 s, and 21 s at most. Three earlier runs on one machine, with 316 faults and 1,818 handovers, gave no wrong answer either.
In one of them an indexer was ended from outside by a SIGHUP, whose sender was not found. In the same one, at a load average of 130, the indexers, which lower their own priority, were evicted again and again, and jobs timed out.

These runs leave out wrong clocks, slow disks, limits of memory and of keys, vectors long enough for corrections, and a namespace that is really set aside. They seldom strike within a handover's overlap, which the simulation aims at.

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

Most of the small namespaces' reads count rows, which a probe may not do while any write is in doubt. So the clients gained two reads that a probe
can answer, one row by its id and the two oldest rows, and readers that repeat a read four times through different nodes. Three of the followers' bugs were then
switched on in d630b89, in one run of 180 s each. The same program passed with none of them on.

| Bug | Result |
|---|---|
| `ignore-in-doubt` | Caught at 39 s, in one namespace, by a read of the oldest rows. |
| `show-in-doubt` | Caught at 151 s, in four namespaces. |
| `earlier-confirmation` | Caught at 31 s, in two namespaces. |

A run of a few minutes has only some hundreds of probes, so it is a weak test of them beside the simulation.

## Late attempts

[The check from outside](promise-checks.md) found lost data with clients that this run lacked, so it now has them too. In a *story*, a client changes one row of a new namespace, another undoes that,
and only then does one of the first client's attempts arrive. Either the first attempt was held back past its resend, or its reply was lost and the resend is late. Half of the stories use keys, and half the SDKs' counts.

One minute on the nodes of `2dae3d4`, with a later emulator, told 44 stories and failed 16. The ten that were printed had a lost reply, or a resend that found no namespace. That build already stopped the other late attempts.

A run must tell each of the three kinds of story, or it fails. That needs no luck: 16 runs of one minute, on three later builds and a machine with five times more work than cores, all passed, and each told at least five of each kind.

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
  excuse an absence, and only a write a presence. A staged record of that case is now refused, and its correct twin is not
  (`only_a_deletion_under_way_excuses_a_name_missing_from_a_listing`). The runs before 85c17f6 were not checked with this rule.

## A split merge in every run
Runs saw one to five split merges. In one that was examined, the only one came from the first fill, before any fault, and whether a fill brings one depends on how its folds fall. A run that has none after the fill now waits ten seconds for it,
and writes the largest corpus again, up to six times. With indexers of 512 MiB, which split nothing, a run made all six fills and failed for that lack alone. A split merge *during* the faults is likely, and has never been required.
