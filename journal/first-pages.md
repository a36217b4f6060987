# A first page that does not say that it is one

## The problem
[Exact pages](exact-pages.md) need `offset` or `after` on the first page too. Most clients leave it out there. Their first page is then a plain search, which cannot be told from the
main job. If it misses a row, the exact second page repeats the first's last row, and the missed one is on neither. That was 2 of 500 walks on 30,000 real passages, and none at `78f40ed8`.

## No answer without state is right for both clients
Say the true ranking is 1, 2, 3, 4, and a plain search for two rows gives 1 and 3. A client that began with `"offset": 0` has 1 and 2, and needs 3 and 4 next. One that began plainly needs 2 and 4.
Both now send the very same request. So either the two first pages are made the same, or something remembers which was sent. It took a while to see this: the first plan was the second row below.

| Option | Plain search | Why not, or why |
|---|---|---|
| Make every search exact | 2-4 times the time | It is the main job |
| The later page runs the plain search again, and puts its rows first | Unchanged | `"offset": 0` must then be plain too, so its pages shift again when a segment is built between them (2 of 500 repeated, 10 lacked a row). Nor is a plain search repeatable: it depends on the cache and on threads |
| Standings, as at `78f40ed8` | A decoded centroid and two rotations for each row that enters the answer | The same loss for `"offset": 0`, and 800 lines |
| Remember only the exact first pages, and otherwise run the plain search again | Unchanged | What is forgotten then breaks the walks that asked to be exact |
| **Remember what each plain search showed** | One hash and one append | What is forgotten leaves a page as it was before. It also holds across indexing, and for pages of other lengths |

Only the last was built. The others' numbers are from the pages that they refer to.

## How it works
The node that answers notes a hash of the namespace, vector, filters and `limit.per`, a 32-bit hash of each row's id and distance, and the stamp of the last write. An exact first page is noted with no rows, so the latest first page decides.
Searches are many and lookups few, so there is no table: a search appends to one of 64 queues for each thread, and a later page scans that queue's 1,024 entries.

A later page asks the other replicas, or for a query across namespaces the other nodes, and waits at most half a second for them. If a first page is found, it reads the true ranking from its start, moves the missed rows behind the shown ones,
and cuts itself from that. Fusions and `limit.distinct` get their candidates in the same way. A page that starts beyond one and a half first pages plus 32 rows cannot be affected, and is left alone.

Two wrong guesses were caught on paper:
- To leave out the shown rows by a filter is simpler. But a client that deleted them and then asked for `offset` 10 would get the first ten.
- A row that is nearer than the shown ones need not have been missed. It may be new, and then belongs on the first page. Its `$written_at` tells. The rows of a spread namespace's holders, and of a query across namespaces, come with no stamp, and count as missed only if nothing has been written since.

## What it costs the main job
A filtered top 10 of 30,000 real passages of 384 dimensions, on one warm node of the test profile, on a machine that was overloaded about twice.
A profile of 23,000 samples has 0.3% in remembering and its hashes, which is about 2 µs a query.
Run side by side four times, the node took 662 µs of CPU a query before and 668 µs after, while single rounds ranged from 551 to 801. Three runs one after the other gave 611 and 720 µs, as the machine's load changed between them.

## What is left
In these cases the second page is the true ranking's, so the old repeat can show, in the same 2 of 500 walks:
- The node has stopped, or the namespace has left it, between the pages.
- Over 65,000 other searches of ten rows for each search thread came between them. That is about 20 s on a saturated node, and 18 minutes at 60 a second.
- The rows before the page [do not fit in memory](bugs/later_page_gets_413.md).
- The namespace is spread or the query is of several, and a write came between them.
- Two clients walk the same query in step, and the other [began with `offset`](bugs/plain_search_bends_exact_walk.md).
- A row that the first page missed is patched between the pages, and so counts as new.
- The first page had `cluster_share`, whose rows may lie anywhere in the true ranking.
