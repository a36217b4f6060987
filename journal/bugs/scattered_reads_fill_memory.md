# Several keys that read long vectors from the bucket killed a small node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `records_whose_gaps_exceed_the_limit_are_read_a_part_at_a_time` in `crates/cache/tests/cache/fetching.rs`; `a_small_filter_is_charged_for_the_blocks_that_it_pins` in `testing/simulation/tests/scenarios/bodies.rs`; `little_memory_allows_few_connections_for_blocks_and_records` in `crates/bucket/src/link.rs`

## How it showed

A node of 1 GiB with no disk cache and no indexer had 300,000 vectors of 768 dimensions, and 20,000 of 4,096. Six keys sent it patches of scattered rows, searches and exports, 28 at once.
It passed its memory twice in five rounds of 20 s. In another run of three rounds it reached 1,017 MiB.

## Cause

With the cache and the pools nearly full, three things that nobody was charged for shared the last quarter of the memory.

- The node had about 1,900 connections to the bucket, as many as the largest node may have. Each keeps its buffers. This seems to have been the largest part: with the other two mended, the node still reached 997 MiB.
- A permit to read records is cut to its priority's limit, but all of a request's reads were sent at once. With their gaps, a few megabytes of records can span a whole segment. One such request alone did no harm.
- Each query could pin two turns' worth of blocks uncharged, however little memory was left.

## Fix

A node has one read of records under way for each 48 KiB of its memory for reads: 682 on 1 GiB, and as many as before from about 3 GiB. A request keeps to its permit, in bytes and in reads.
While memory is tight, a query is charged for all that it pins beyond 2 MiB.

## Cost

A request that is over those limits takes more round trips, and a small node reads fewer records a second from the bucket. Neither was measured. While memory is tight, cold queries get a 429 sooner.

A limit of 512 reads kept the node under 865 MiB, but was given up: `a_stalled_disk_is_tried_less_and_less_often` failed, because too many queries were held up.

## Attempts to break it

Each of the three parts was undone in turn, and its test then failed.

The attack was run again for 14 rounds on a release build and 18 on a development build, and killed nothing. The margin was thin. Five of those rounds passed nine tenths of the memory, and one reached 968 MiB.
The buffers were not counted, and the limit on connections for whole blocks did not depend on the memory. On 4 GiB, 100 such clients took the node to 2.7 GiB.

Someone else ran cold searches over 370 MB of vectors on real nodes of 256 MiB, 512 MiB and 1 GiB, with no disk cache and 100 to 200 ms for each request to the bucket. None hung, and each that ran alone was answered.
Of 24 heavy searches sent 8 or 24 at a time, about 20 got a 429, as on `f357e41`. The peak of the node of 1 GiB was 290 MiB, against 450 MiB on `f357e41`. That of the node of 256 MiB was 278 MiB, and only that node was seen to be short of memory.
They found by reading that a query which fits at other times could get a 413 while memory was tight. It now gets a 429.

## A real margin

The 968 MiB was the mark for short memory, 928 MiB, with the program's own 36 MiB, which the watch left out. At the peak of a heap profile, about 650 connections held 123 MiB of buffers, and blocks and records 212 MiB.

The watch now counts the program, and the mark is at 880 MiB. Every priority that reads segments has its connections and bytes limited by `--memory`: on 1 GiB, 224 reads of records, 128 of blocks, and 32 MiB for each.
Queries that were given turns while they needed little are charged once they have together outgrown those turns. The test of the connections fails without their limit.
[Smaller nodes](small_nodes_pass_their_limit.md) have a file of their own.

On development builds, six rounds of the attack then peaked at 663 to 739 MiB. With TLS to the bucket and a disk cache, three on quiet cores peaked at 598 to 760 MiB.
In three more on cores with seven times too many threads, the peak was 737 MiB, and for a minute most requests got a 503, the bystander's too. The relay that spoke TLS was starved as well, which may be why.

The cost is that a node of under about 6 GiB reads fewer records a second from the bucket. On 1 GiB it has a third as many under way as before. The effect on its rate was not measured.
