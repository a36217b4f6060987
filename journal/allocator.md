# The allocator: a cache for each thread, and returning memory later

## The problem
Under the headline, mimalloc took 5 to 7% of a node, most of it in its fast path and in collecting blocks that other threads had freed. Zeroing fresh huge pages took up to 4% more, and 13% of an indexer.

## Returning memory later
Ingestion frees and takes tens of megabytes a second, and mimalloc gave freed memory back within a few seconds. A roomy process now waits twenty times as long. A node whose memory gets tight still returns it at once.
Zeroing fell from 4.2% of the nodes to 0.2%, and no longer stalled queries. That overstates the gain, since the first cluster was larger and still warming. The largest node's peak rose from 1,535 to 1,755 MiB.

## A cache for each thread
[An earlier trial](request-overhead.md#what-lost) gained 5% from such a cache. It was dropped for being `unsafe`, in the hope that fewer allocations would gain as much. But no caller accounts for even a tenth of them.
jemalloc has the same design, and is a library. So three clusters ran side by side from one program, each with two nodes and a tenth of the headline's rates, on a busy machine.

| | Nodes' cores, in two runs | Peak MiB: node; indexer |
|---|--:|--:|
| mimalloc | 2.15; 2.01 | 1,085; 784 |
| jemalloc, preloaded, with `thp:always,metadata_thp:always,dirty_decay_ms:20000` | 2.27; 2.15 | 1,684; 1,364 |
| **mimalloc behind our cache** | **2.05; 1.97** | 1,142; 898 |

The cache gained 4.7% and 2.0%. Preloading denies jemalloc the sizes of freed blocks, so linking it should do somewhat better. Its memory rules it out anyway.

The cache holds about a mebibyte for each thread, and is emptied when the thread ends. Nodes with under 2 GiB of cache do without it.

## What failed
The first version linked free blocks through their first word. Reading that link was 2.6% of a node, as much as mimalloc's fast path, and for the same reason: it waits for memory. The stacks are now arrays, and neither end touches the block.
