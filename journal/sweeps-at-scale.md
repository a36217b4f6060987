# Sweeps over very many namespaces

## The problem

A review created 60,000 namespaces on nodes with places for 4,000. 99% were released with their one entry still in the log, and sweeps then cleared nine a second. Every node listed every marker.

## What each change gains by itself

All on simulated time, in `many_chores.rs`. None has run on real processes, or with a million namespaces.

| Change | Before | After |
|---|--:|--:|
| The last quarter of a full node's places fold at once: tails left, of 900 created in a minute on 400 places | not run | 0 |
| A sweep's width follows its length: namespaces a second, on one node just after a full stop | 2.5, by arithmetic | 47 |
| Nodes divide the pages of markers: listings for 30 pages on seven nodes | 210, by arithmetic | 55, and at most 11 by one node |

- **The tails stayed because of [the budget for small folds](late-folds.md),** which allows one a second. Nothing told the publisher that a release was near, unless the namespace had been idle for 15 minutes.
  Holding namespaces back at the limit would slow the openings that wait for their places, so the folds begin earlier instead. A node that is stopped still leaves its tails.
- **That sweep was 150 wide,** a sixteenth of its 2,400 namespaces, and each visit waited for two listings. At the most, 256, and with one listing, a node should clear about 100 a second. A million would then take 28 minutes on six nodes.
  The width needs places, so a node with a limit of 4,000 has 62. While the bucket is congested it is eight, as before.

## Dividing the listing

| Option | Verdict |
|---|---|
| A digit of the name's hash in each marker's key | The cleanest, and the only one whose traffic does not grow with the nodes. It changes a stored format, and every old marker would need both listings. Not built |
| Each node lists a range of names | They must agree on the cuts through every change of the roster, or a span is missed |
| One node lists all, and sends each its share | It holds a million keys, and every sweep depends on it |
| **Each page is listed by the node that the key before it picks, and kept for 15 s** | Chosen. A node that gets no page lists it itself, so nothing can be missed |

Nodes share a page only if they ask for the same one at about the same time. So a walk takes its pages in order, which makes its cuts depend on the keys alone, and with over a page of markers the periodic sweeps go by the time of day.
**Every node still receives and parses every key,** about 70 MB for a million.

## Left as it was

The census is still made by one node. By arithmetic it takes 25 minutes for a million namespaces, in a period of 30.
