# A burst of queries from another key

## The problem
A burst of 500 queries from one key should at most double another's p99. No benchmark sent one. [Keys took turns](surges-and-stalls.md#floods) on the network threads, but all that peers forwarded shared one turn, and most queries are forwarded.

`freshet bench hostile --only nothing,bursts` now sends 500 at once, twice a second: straight to the owner, and through a router. The bystander sends 200 a second.

## What was built
1. **A forwarded query runs in its key's turns.** The key is at a fixed place in a packed query, so the link reads it before it starts the task. Any other call keeps the common turn.
2. **A thread takes up to 1,024 sockets' events at once,** where it took 64. Keys take turns only among those that have been taken, so a bystander behind 500 others had waited for eight looks, or 128 tasks.

## Figures
The bystander's p99 in ms, in every run of six seconds. Nodes, indexer and both clients shared six cores of a machine with a load of 70-95, so **these are rough.** Alone it had 4.2-6.9. No query of either key was refused.

| | Through a router | Straight to the owner |
|---|---|---|
| Before | 33.6, 16.8, 15.6, 14.4 | 10.5, 9.1 |
| With 1 | 15.3, 12.8 | |
| **With 1 and 2** | 10.6, 11.3, 16.7 | 9.8 |
| With 1, and searches that pass a flood of forwarded queries: not kept | 14.2, 14.1 | |
| With all three | 15.5, 14.9, 12.0 | 11.8 |

So through a router the median run went from 16 to 11-14, and nothing changed without one. **The aim is about met straight to the owner, and missed through a router.**

## Beside a noisy neighbour
A tenth of the headline ran on two nodes and those six cores, twice each way. Its p99 was 15 and 13 ms alone, and 37 and 39 with `--neighbour`, against an aim of 30. Nothing was refused.
Compilers left no core idle for a displaced thread to move to, so that says little about a quiet machine, and nothing was built for it.

## What is left
- The slowest queries wait 2-5 ms for their roll call. The sponsor shared its cores with the burst, so this may be the machine's.
- By reading, a router's link waits among the unread requests before it sends, so that queries share a write. In a burst that is up to ten turns of that line, or 170 tasks.
  Letting it pass would cost a send for each query just when the node is fullest. It should pass only when it holds a query of a key that has no part in the flood.
