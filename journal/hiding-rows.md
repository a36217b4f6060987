# Hiding overwritten and deleted rows

## The problem

A row that a newer write replaces must vanish before top-k, whether or not the new version matches the filter. The busiest
namespace commits about 20 entries a second and answers thousands of queries, so the work belongs in the commit. But a commit
must not copy anything that grows with the namespace or the tail, and a merge is published long after it started.

## The design

Each segment and chunk has a bitmap of hidden rows, in 1 KiB pages that are copied on write. It is derived from ids (and only
[checkpointed](large-namespaces.md#opening), since then): at a commit from the entry's ids, at a publish from whatever is newer than the new segment, and at opening from newer
segments' ids and tombstones. So one rule covers a fold or a merge of any age, and a query only masks words.

Not built:
- *Checking each result's id against newer parts.* It filters after top-k, so a search must go on for an unknown time when the nearest
  rows are all overwritten, and every query pays.
- *Stored bitmaps of deletions.* They would save the time of opening, below. But they name rows, which a concurrent merge renumbers, and an
  indexer would need the older segments to fold an entry.

## Figures

`cargo run --release -p freshet-search --example tables` at db8f05e: one core of a shared machine, medians; a million rows in four segments; entries of
500 changes, of which 40% overwrite and 10% delete rows chosen at random.

| | First version (5f9104f) | Ids looked up a page at a time (4311cb6) |
|---|--:|--:|
| Building a chunk, while its PUT is in flight | 0.44 ms | 0.43 ms |
| Appending it to a tail of 40 entries | 1.0 ms | 0.93 ms |
| Appending it to a tail of 4,000 entries of 100 | 2.0 ms | 1.8 ms |
| Publishing a fold of 20 entries | 1.5 ms | 1.3 ms |
| Publishing a merge of 826,000 rows, under 60,000 newer ids and the tail | 6.8 ms | 4.5 ms |
| Opening the four segments (220,000 newer ids) | 30 ms | 19 ms |

At 20 commits a second, chunks and appends take 3% of a core. Opening grows with the ids in all but the oldest segment.

### Finding an id in the tail

Searching every chunk would be 4,000 searches for each id when the indexers are down, so the tail keeps a map from id to its latest change.
Both rows ran at the same time, at db444c2, in a noisier run; the plain map is a change of the type of `Tail::latest`.

| Map | Append, 40 entries | Append, 4,000 entries | Publish a fold |
|---|--:|--:|--:|
| A hash map, copied for each commit | 1.4 ms | 17 ms | 0.6 ms |
| **A persistent hash trie (`imbl`)** | 1.3 ms | 3.0 ms | 1.5 ms |

I expected the trie to win clearly on the usual tail. It does not: copying 20,000 entries flat costs about what 500 paths through a trie
do. It is kept for the stalled tail, where a commit must stay cheap.

## Merges

A merge leaves out the rows that were hidden when it started, and writes no tombstones for them: whatever hid them is newer, and hides the same
ids in older segments too. It borrows rows and `f32` vectors from its inputs' blocks. Merging 944,000 rows (724 MB) into 633 MB raised
the resident peak (`VmHWM`) by 903 MB: the output, and about 290 bytes for each input row. For small rows without vectors, that last term dominates.

## Do the tests notice?

Each protection was removed in turn (`cargo test -p freshet-search --test search -- traps few_ids`). The random histories failed every time, and so did:

| Removed | Named tests that failed |
|---|--:|
| An append hides rows in segments | 6 |
| An append hides rows in older chunks | 6 |
| A published fold is hidden by later entries | 1 |
| A published merge is hidden by the tail | 1 |
| A published merge is hidden by newer segments | 1 |
| Tombstones hide rows at opening and publishing | 4 |
| The last write of an id wins a fold | 6 |
| A partial merge keeps its tombstones | 1 |
