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
On quick buckets, the first backup of the 30,000 had caught up in 85 s, and their restore took 194 s.

### With 60,000 namespaces

These had 50 writes a second for 180 s, and a release build on four cores of a busy machine. The fix above was not enough.

| | Lag before the kill: median; most | After it | The oldest lost write | The restore vouched until |
|---|---|---|--:|--:|
| Markers listed 32 pages at a time | 30; 36 s | 57; 101 s | **94 s** | 79 s, but for some that it named |
| The same again, with the markers counted | 31; 38 s | 55; 99 s | **91 s** | 53 s, likewise |
| With the three changes below | 30; 39 s | 33; 51 s | 18.5 s | 28 s |

In the last, the backup alone was the new build, and a development one. The bucket is lost 90 s after the node, by when the lag has recovered. So the figure to trust is the most lag, 51 s, which bounds the loss at any other moment.

The second guess had been that only the last minute's namespaces have a true marker. We counted 6,200-7,600, of which about 4,500 were left from the creation and waited for a sweep. Why their owners had left those was not traced.
Each poll took 18 s to list them, with no catalog meanwhile, and then had them all visited at under 100 a second.

- **The listing is cut from the start,** at the names that the backup knows. A round with a silent node now takes 11-12 s, where it took 24.
- **A closed head settles a visit.** If it gives the image that the backup has, nothing is listed. Most of the 4,500 are of that kind.
- **512 visits run at once,** and not 256. The bucket's queue allows 384 listings.

The three were not run apart. Telling an open namespace's state without a listing was also weighed, but needs a second way to find the end of a log. So with thousands of namespaces open and marked, a lost node still costs about a second of lag for each hundred.

That second way was built later. The archived image says where the log ended, so two reads of the next slot and a second of the head show that it still does.
A marked namespace that has not changed then takes four round trips and no listing, if its folder in the archive is known. A changed one takes up to three more round trips than before. The drill was not run again.

## Objects that leave the archive

It trusts its listings of the archive, and so did not notice a deleted object for up to a day.

| Option | Verdict |
|---|---|
| List the folder at each visit | It never comes to an idle namespace, and a busy one's folder has many pages |
| Compare one whole listing with the last | Every namespace that has changed between them would be visited again |
| **Hold a whole listing against the latest images** | Chosen. Every ten minutes, beside the visits. The first audit reads each image, and later ones only the new ones |

An audit of 60,000 small namespaces is a few hundred listings, by arithmetic. The drill ends before the first.

## What is left

- A visit to a namespace that has changed lists up to three times, so with slow listings it manages about 120 a second.
- Every log entry is copied by itself, with two PUTs. At thousands of entries a second, that costs as much as the cluster's own writes.
- It holds the lock, so erasing means stopping it.
- The chart's pod has not run on Kubernetes.
