# A backup that follows

## The problem

Losing a region lost every write since the last [backup](backups.md), and one of 60,000 unchanged namespaces took 76 s. Nothing showed a backup's age. The aim was to lose under a minute.

## Options

These were weighed by arithmetic. Only the last of each group was built.

| Question | Option | Verdict |
|---|---|---|
| What is a round? | An ordinary backup of the [changed names](whats-new.md) | It reads every catalog and lists the whole archive each time, and one large merge delays all others |
| | Nodes send their entries to the archive | They would need its credentials, and a write would depend on a second region |
| | **One process keeps the lock, and its picture of the archive** | Visits run on across rounds. A catalog names those that are `behind`. A restart went on from there, [until that hid an erasure](testers-of-loads-and-pages.md) |
| What is saved? | The difference from the last catalog | Every reader of catalogs would gain a case, and one lost object would break the chain |
| | **A whole catalog** | About 4 MB for 60,000 namespaces. Restoring, verifying and erasing are unchanged |
| What is kept? | Every catalog | 500,000 in 30 days |
| | **One an hour, and the last ten minutes** | Pruning takes 128 folders at a time, beside the visits, and holds back only those names |
| Lost notes? | A whole backup each night | The lag would pass a minute every night |
| | **A few names each minute** | All are visited in a day |

If a catalog or a removal may have failed, the process gives up the lock and takes it again. That reuses the rules by which a successor stops late requests, where going on would have needed new ones.

The roofline of the lag is the nodes' five seconds between notes, one poll, one visit and one catalog, and then the wait for the next catalog. With listings of 1-2 s that is about 25 s. The stated lag has eight more, for clocks.

## The drill

`benchmarks/backup_drill.py`, with the tests' build, two nodes and all else on three cores of a busy machine. Both buckets took 100-200 ms, and 1-2 s a listing. Half of the writes went to 20 namespaces, and a node was killed halfway. One run each.

| Namespaces; writes a second | Lag before the kill: median; most | After it | The oldest lost write | The restore vouched until |
|---|---|---|--:|--:|
| 300; 20 | 25; 34 s | 35; 41 s | 22 s | 42 s |
| 30,000; 40, markers listed in turn | 29; 37 s | 43; 72 s | **63 s** | 73 s |

The second failed. The guess had been that markers are few. But each namespace that was written in the last day has a reminder among them, and after the kill no catalog was saved for over 30 s. They are now listed 32 pages at a time, which for 60,000 takes under 20 round trips in a unit test.
On quick buckets, the first backup of the 30,000 had caught up in 85 s, and their restore took 194 s. **The drill has not been repeated at that size since the fix,** nor run to its end with 60,000.

## What is left

- A visit lists three times, so on a store with slow listings it manages about 60 namespaces a second.
- Every log entry is copied by itself, with two PUTs. At thousands of entries a second, that costs as much as the cluster's own writes.
- It holds the lock, so erasing means stopping it.
- The chart's pod has not run on Kubernetes.
