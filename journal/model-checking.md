# Model checking

## The problem

Three stale reads could be planted in the code without failing any test: serving through a handover's swap, serving
through a release's swap, and skipping the quarantine when a node reclaims its own head. The model could not have shown
that those rules matter either. It had no handover, its release was one step, every swap had a known outcome, and no node
ever met its own name in the head.

## The choice

[The model](../model/README.md) now has all of these. Three changes made that possible.

- **Serving is a process of its own**, beside the one that claims and releases. In one process, a node that is swapping
  cannot be answering, so the model assumed the very rule that it should check.
- **A swap of unknown outcome stays on its way**, and may land until the head next changes. Its sender moves on, and may
  race it with a new claim.
- **Order is checked as well as freshness.** An owner that hands over with a write unsettled loses nothing that it
  acknowledged. The write turns up at the next replay instead, beneath later ones.

It found no bug in the code. It did show a rule that was written down nowhere: a prepared state must be adopted only once
(`BUG_ADOPT_TWICE`). The head that confirms a handover stays the same while the successor writes, so a second copy of
`Prepare` would be confirmed too. The transport never resends a call, so that did no harm, and the successor now
[chooses the head's token](roles.md#a-repeated-prepare), so that it could not.

## The searches

All are exhaustive; none uses bitstate hashing. `model/check` runs them all, and `--quick` the first three and one with a repeated `Prepare`. The times are
from Spin 6.5.2 on a busy machine. None needs more than 2 GB. The lease is one tick unless stated.

| Nodes | Epochs | Writes | Left out | States | Seconds |
|---|---|---|---|---|---|
| 2 | 3 | 2 | nothing | 8,127,293 | 80 |
| 2 | 3 | 2 | nothing, under lease 0 | 3,221,800 | 37 |
| 3 | 3 | 1 | handover, late swaps, claims out of turn | 445,751 | 13 |
| 2 | 4 | 1 | nothing | 10,515,559 | 75 |
| 3 | 2 | 1 | nothing | 2,130,381 | 20 |
| 3 | 3 | 1 | handover, late swaps | 12,666,451 | 117 |
| 3 | 3 | 1 | late swaps, claims out of turn | 3,842,690 | 35 |

With the first owner's symmetry and the forgetting of handovers both taken out, two nodes, three epochs and one write still
hold (2,944,594 states).

Three nodes and three epochs with nothing left out have **not** been searched.

All 21 planted bugs are found, each in a few seconds. Serving through a handover takes 741 states, serving through a
release 2,458, and reclaiming without a quarantine 328,049, which is the most of any. `--quick` takes 80 s in all, and
160 s of CPU time.

## What failed

- The first draft had not finished two nodes after 23 million states and ten minutes. Its environment was one process that
  picked an index and then often found nothing to do, at 18 transitions for each state. One small process for each
  entry, swap and eviction needs 5.5. Forgetting handovers that can no longer be confirmed went in with it.
- Calling the first owner node 0 saves about half of the states for two nodes (1,997,622 to 1,145,282 with one write).
- The two bugs that need a third node took 4 and 7 million states to find, and reversing the order of the search did not
  find them within a million. With nodes claiming in turn, they take 146,475 and 246,735.
