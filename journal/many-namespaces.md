# Very many namespaces

A review with 60,000 and 200,000 namespaces found 65,000 open against a limit of 32,768, 0.15 of a core for 7,500 idle ones, and a list call of 274 names a second. It put a census of 600,000 at 77 minutes, against a period of 30.

## Listing

A bucket takes 1-2 s to list 1,000 keys, and a listing must show every acknowledged creation, so nothing can be fetched ahead of its call. Pages of 1,000 therefore cannot pass about 600 names a second. Only longer pages can, whose spans are listed side by side.
They have a parameter of their own, so that `page_size` is still refused where turbopuffer refuses it, and so that an older node ignores it.

Deleted names [made it slower without bound](bugs/listing_takes_too_long.md). The options:

| Option | Why not, or why |
|---|---|
| A catalogue in a few objects, read by GETs | Each creation swaps a shared object, and a cluster makes 900 a second. One lost object hides thousands. |
| One key for each live name, which is believed | A PUT that lands late lists a deleted name for ever, and a late DELETE hides one that was created again. |
| Two keys for each *life* of a name, checked against the head | Chosen. A late PUT costs a GET, a late DELETE nothing, and one lost key nothing. |

A creation takes two more PUTs. Stored after the first entry, they cost it a sixth round trip, so they go beside that entry.
The check costs a GET for each name, so a listing turns to the keys only once fewer than a quarter of its names are live. Other listings are as they were, with all their checks for damage.

On a simulated clock, with 1.5 s for a page of keys and 150 ms for a read, 30,000 live names with `limit=20000` came at these rates:

| Deleted for each live name | 0 | 1 | 4, and so by the live keys |
|---|--:|--:|--:|
| Names a second | 2,500 | 2,220 | 2,020 |

At first a listing asked whether the keys were complete only once it wanted them. That cost a cluster without them a whole round, so it now asks beside its first.

## Open namespaces

Releases began only past the limit, and shared the budget for moves: 128 in each tick of a second. They now have 256 of their own, and ticks come faster while more wait.
An eighth of the places is kept free, but only by releasing namespaces that have been unused for ten seconds, or a working set just under the limit would be opened again and again.
A burst can still pass the limit, up to the old hard bound of twice as many.

The controller now judges an unused namespace that needs nothing once a minute at most. It still reads each one's record in every tick, to rank it. The cache's keeper still walks them all.

## The census

It was suggested that nodes divide it by name. They would have to agree on the cuts through every change of the roster, or a span is missed. Instead each page of heads marks out a span, and the one node lists 32 of those at once.
By arithmetic it is then bound by the listing of heads, at 670 a second, or 15 minutes for 600,000, for up to 30 objects in each.

## On real processes

`freshet bench archive` has run once to its end, with 4,000 namespaces on two nodes of a busy machine, `--max-open-namespaces 1700` and `--purge-within 120s`. The full size has not been run, nor this size before the changes.

| | |
|---|---|
| 200 first queries a second, beside 500 others | none missed; at most 1,612 open on a node |
| A census | 15 s, in a period of 60 |
| 2,996 open and idle | 0.16 of a core on both nodes together, while they were also listing the bucket. So it does not show that idle ones cost nothing |
| The list call | 472 names a second in pages of 1,000, and 726 with `limit`. So few names still take three rounds of listings |
