# A budget of PUTs for many busy namespaces

## The problem
4,000 batches a second cost $900 a month in requests when one namespace took them, and $61,000 when 200 did. [Two keys for each entry](two-keys.md) made that $93,000, in spite of [late folds](late-folds.md).
Of 6,372 PUTs a second, 6,097 were of the log, 169 of floors, and 102 for indexing. Of 9,119 GETs, 8,599 were of the log. So only the number of entries matters.

An entry takes two PUTs and two GETs, so one a second is $28 a month. Floors, pulses and folds take about $3,300 of the aim of $15,000, which leaves 410 entries a second: ten batches in each.
A commit takes 195 ms at the median. To stay within the 425 ms that a write took before it had two keys, the median batch may wait 230 ms, in a cycle of 500.

## The options
| | Verdict |
|---|---|
| One log for each node | Cheapest, but erasure and keys rely on objects that belong to one namespace. Not built. |
| A longer interval for all | A prototype gave $12,600 and 600 ms, and slowed the hot namespace too. |
| A hard limit on PUTs | Waits would grow without bound. Not built. |
| **A leaky bucket whose level sets the interval, up to a cap** | Chosen. It needs no list of namespaces, and settles where the rate equals the budget. |

When an entry closes mattered more than we expected. With batches that arrive at random at a rate `r`, and a mean cycle `C`:

| It closes | Median wait | Measured: p50; p99, ms | A month |
|---|---|---|--:|
| After a time | `C/2` | | |
| With the first batch after a time (built first, and removed) | `C/2` | 455-459; 762-770, in three runs | $14,400 |
| **With a count of batches** | `C/2 - 1/r` | 406; 893, in one run | $14,740 |

**A wrong guess:** that ending the timer with an arrival would gain `1/r`, since that batch waits for nothing. It does, but all the others wait for it, which takes the gain back exactly.
A count keeps the gain, because cycles are short just when batches are many. It pays in the tail, so a cycle is cut off at one and a half times its mean.

## What is never held back
- A client that sends one batch at a time. It would make as many entries, only later.
- A namespace's first 15 entries after a rest, so that an upload in a few parallel batches is as quick as before.
- 32 batches or 1 MiB. Such entries are not counted either: a hot namespace would spend 44 of the 50 PUTs, and a single neighbour would get the longest interval.

The budget was 100 at first. But eight nodes would then pay as much for 20 busy namespaces as for 200.

## What is left
Floors are a sixth of the bill. Writing them less often would widen the second in which [only its two keys mention an entry](bugs/lost_last_entry.md), so they stay.
Namespaces with under two batches a second gain little, since there is nothing to group.
