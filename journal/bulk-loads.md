# Bulk loads: merging postings, and what bounds one namespace

## The problem
One namespace took 10,000-19,000 rows a second with text, with cores to spare, against an aim of 60,000 at 300 µs of CPU each. A row has 768 dimensions and a kilobyte of text, and takes 4.1 KB in the log.
On the indexer, text took 38% of the CPU, clustering 13%, MD5 11%, zeroing pages 9% and rotation 5%. On the node, text took about 22%, zeroing pages 15% and MD5 11%.

## The roofline
**The backlog is the first bound, and not the CPU.** By Little's law, the rate is at most `--backlog-limit` over the time that a row spends in the backlog.
That time has five round trips of about 175 ms: the commit, the fold's read, its upload, the owner's download, and the head. With the wait for a head and 0.35 s to build a fold of 16 MiB, that is 1.3 s.
So the default of 256 MiB allows at most 50,000 rows a second, however many indexers there are. We left it, since every query scans the backlog. The aim needs `--backlog-limit 1GiB`.

The CPU's bound is the number of passes. MD5 alone takes 8-10 µs of each, and clustering and coding about 25. A row is handled by its owner, by a fold, and by each merge.

## The changes
| Change | Gain by itself |
|---|---|
| Merge the postings, and do not analyse the text again | About 33 µs a row in each merge become about 5, by the profiles |
| In a surge, merge eight segments at a time and not three, until it has drained | Passes over 250,000 rows: 3.8-4.8 before. With 1 GiB, 3.3 if that ends with the high backlog, and 1.9 now |
| Folds of 16 MiB and not 32, which go up in one request and not in parts | 16,600 to 18,200 rows a second by default, in one pair of runs on an overloaded machine |
| As many folds as the backlog holds, and larger ones for a larger backlog | Not timed alone. Six of 32 MiB had made a higher limit useless |
| One MD5 for an entry's two keys | 8 µs a row, by the profile |
| Short terms and rare terms' sightings lie in the table's entries | Not timed alone. It removes two allocations a term, but a look-up still misses the cache for about 60 ns |

## Merging postings
Rows are ordered by cluster, so a merge shuffles them, and lists cannot be joined end to end. Each term's postings are renumbered and sorted, dense lists by their ranks in a bitmap. Positions are copied undecoded.
An unstemmed word counts the occurrences of its stem, so it is renumbered along with that. The result has the very bytes of an index that is built afresh, which is what the tests compare.

[We had rejected this](text-index.md#decisions) because each share of a split merge would read every list. So a share does that only while the lists of other shares' rows fit in a sixth of its memory.
The rows are also analysed if any input lacks today's index. Mixing the two ways in one merge would speed up only the one merge after a change of options.
And they are if an index is damaged: a merge used to heal that, and a purge must not come to depend on it.

## Measured
`freshet bench bulk-load --rows 250000`, with AVX2, on 32 cores whose load average was 70-175. One run each. With 1 GiB the whole load fits the backlog, so that first rate is the owner's, and shows nothing sustained.

| | Rows a second: acknowledged; and indexed | Write amplification | CPU µs a row to the last merge: node; indexers |
|---|---|--:|---|
| Before | 14,700; 12,800 | 10.6 | 185; 474 |
| With merged postings, the first form of the surge, and 1 GiB | 44,800; 21,500 | 8.2 | 174; 451 |
| Before, without huge pages, at a load average of 230 | 14,000; 12,000 | 9.0 | 168; 384 |
| Now, with 1 GiB, and without huge pages | 48,500; 20,500 | 5.8 | 120; 186 |

In the second row the kernel took two fifths of all CPU, in compacting that machine's fragmented memory for huge pages. **60,000 rows a second have not been shown.**

## Not done
- **Rotating each vector once.** A build rotates it to find its home and again to code it, which was a fifth of the indexer before the kernels were rewritten. The second now takes about 3 µs.
  Keeping the points would take 3 KB a row, a third more memory for a merge. Coding in the first pass would need the codes and the sieve to be shuffled afterwards.
- **Analysing text only once.** The fold could merge the owner's indexes, if the log carried them. That would save about 25 µs a row, but add a third of the text's size to both keys of each entry, and change the format.
- A merge clusters on all cores, but writes its rows, columns and postings on one.

## On a machine of its own
One run each, on 32 cores with AVX2. The CPU is that of nodes and indexers until all is indexed, without the last merges.

| | Rows a second: acknowledged; indexed | µs a row |
|---|--:|--:|
| `e61725e3`, 250,000 rows | 16,700; 14,100 | 454 |
| `cd71fe79`, 250,000 rows | 27,000; 22,200 | 240 |
| A million rows | 24,500; 23,300 | 277 |
| The same with `--backlog-limit 1GiB` | 54,500; 44,700 | 286 |

## Why the default does not follow the node's memory
A large node has the memory for a backlog of 1 GiB. But memory is not what the limit mainly protects, and the other costs do not shrink on a large node.

| A full backlog of | 256 MiB | 1 GiB |
|---|--:|--:|
| Rows of 768 dimensions with text | 65,000 | 260,000 |
| A search without a filter; at 10%, in ms of one core (`search --segments 30000 --tail ROWS --dimensions 768`) | 1.6; 0.7 | 6.3; 2.8 |
| Seconds for a takeover to download it at 500 MB/s, by arithmetic, before it indexes the rows | 0.5 | 2.1 |

A backlog is full whenever the indexers are down, so every deployment would pay that, and not only bulk loads. The node that takes over may also be smaller than the owner. And even 1 GiB gives 54,500 rows a second.

So the default stays, and **60,000 by default is missed.** At 24,500 a second, a full backlog means 2.6 s for each row, which is twice the roofline above. That left out the transfers: a connection needs 0.2 s for a fold's segment.
It also left out the wait for earlier folds, and a refused client's pause of half a second. The target would need 1.1 s.
