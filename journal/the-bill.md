# The bill for writes, counted

All runs here shared four cores with compilers, at a machine's load of 90-115. Each figure is one run. Counts of requests hold up under that, and times do not.
One PUT a second is $13 a month, and one GET $1.

## Why the headline's GETs rose from 427 a second to 601

**The guess was the pulse, and it was wrong:** `78f40ed8` read that for each entry too. What came with [the marks](marks.md) is the reading back of the namespace's previous entry, and of its floor if that
has been saved since. They stand in for the swap of the floor, which used to show a store that had gone back. The headline makes about 120 entries a second, and each makes one or both of those reads.
That is from the code, and fits the 174. The reads were not counted by key in the headline itself.

**They stay.** They cost $180 a month, where the marks saved $315 of PUTs and half of a write's time.

| Option | Saves, by estimate | Why not |
|---|--:|---|
| Skip the floor while the entry is read | $60 | A store that has the entry, and lacks an earlier change of the head, would be noticed only after the acknowledgment |
| Share each read of the pulse for 40 ms, in place of 10 | $40 | It delays every write, and on a quick store by more than the write takes |

## Busy namespaces

A tail of 1 MiB was folded every second. A fold takes five PUTs, and its share of the merges two more. While writes keep coming, a tail now grows to 4 MiB or for four seconds.
The headline's busiest namespace reaches that within its second, so nothing changes for it.

| A quarter of the reference load: 1,000 batches of 768 dimensions a second, to five namespaces on two nodes | PUTs; GETs a second | Write amplification | Indexer's cores | A month |
|---|--:|--:|--:|--:|
| Before | 137; 228 | 5.4 | 0.30 | $2,050 |
| After | 118; 192 | 4.0 | 0.20 | $1,750 |

    freshet bench spread-writes --nodes 2 --indexers 1 --namespaces 50 --rows 5000 --dimensions 768 --write-rate 1000 --only "to 5 busy"

A hundred of those PUTs are the log, at the nodes' [budget](put-budget.md). What the longer tail costs a query was not measured. Half of the reference load filled the four cores, and those runs were void.

**No benchmark runs for long enough to see receipts expire.** From its fifth minute a busy namespace swaps its head once more for each fold: a story counted 37 swaps for 17 folds.
They now go with the next fold, unless they hold ids, writes have stopped, or ten seconds have passed. By estimate that saves $100 of the reference bill.
The story now allows three swaps beyond its folds. It first counted PUTs, and so took the bucket's hedges for swaps, as the 37 did in part. It now goes by the head's revision.

## Lone writes

The manual said 8 PUTs. Counted in the simulation on a node within its budget, and until its receipt has expired, **a lone write took 15.6, and 12.6 GETs.**

| | Log | Floor | Head | Marker | Segment | Receipts |
|---|--:|--:|--:|--:|--:|--:|
| The write | 2 | 1 | | 1 | | |
| Its fold | | 1 | 1 | 1 | 1 | 1 |
| The merge with the last small segment | | 1 | 1 | 1 | 1 | |
| The expiry of its receipt | | 1 | 1 | | | |

A node that is over its [budget of folds](late-folds.md) now merges segments under 1 MiB only four at a time, unless the namespace is to be purged or released. On real processes, 900 lone writes to 150 namespaces then made 225 merges, against 825. A story with a steady load counts 11.1 PUTs and 8.5 GETs a write, since the owner then also keeps its marker.

| Not built | Saves, PUTs | Why |
|---|--:|---|
| Fold only once the receipt has expired | 3 | The manual promises a fold within two minutes, and a receipt lasts five |
| Let an indexer upload under its owner's marker | 1.3 | It cannot tell for how long its job was on the way. That needs the owner to name a time on the indexer's clock |
| Drop expired receipts with the release of an idle namespace | 2 | A release would then leave garbage, and need its marker for longer |
| Small receipts in the head | 1 | A new stored form |

## The reference deployment

| A month | The manual said | Now | From |
|---|--:|--:|---|
| Machines and storage | $9,730 | $9,730 | Not measured again |
| Busy namespaces | $9,300 | $6,900 | Four times the run above, less membership, and with expiries |
| Lone writes | $2,300 | $3,100 | 20 a second, as counted |
| First queries, and membership | $2,000 | $2,000 | Not measured again |
| **In one zone** | $23,300 | **$21,700** | |
| **In three** | $30,700 | **$29,100** | The traffic was not measured again |

**The aim of $15,000 is missed.** The changes here save about $1,800, and the rest of the difference corrects estimates. With no requests at all, three zones would cost $17,000.
So $15,000 takes four nodes in place of eight, which also halves the log's budget and saves $7,300 in all, and a single zone for each namespace's traffic. $10,000 takes a log for each node as well.
