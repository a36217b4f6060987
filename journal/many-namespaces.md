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
At first an eighth of the places was kept free only by releasing namespaces that had been unused for ten seconds. Sweeps and folds had places beyond the limit, and a burst could take a node to twice as many.
Now [all of them share that eighth](../crates/ownership/src/registry/places.rs), and an opening that finds no place waits its turn. The price is that a working set of over seven eighths of the limit is opened again and again.

The controller judges an unused namespace that needs nothing once a minute at most, and ranks it only while the node lacks room. A profile then showed that the cache's keeper cost five times as much: 4% of a core on each node.
It now backs off while no namespace is used. One node with 6,000 idle namespaces took 0.073 of a core before these two changes, and 0.036 after. With ten it takes 0.018.
**That is still not nothing.** And while any namespace is in use, the keeper walks them all, as often as keeps it to that 4%. To skip the idle ones, its plan would have to be incremental.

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

The largest run since had 30,000, on four nodes of a machine with a load of 150-300. Creating and indexing them took 158 s, so **600,000 would take about an hour, and have not been run.**

| `--namespaces 30000 --rows 300000` | |
|---|---|
| 200 first queries a second, with a limit of 6,000 | none missed, and a p99 of 213 ms. The 500 others had one of 12 ms. At most 5,256 were open on a node |
| The list call with `limit=20000` | **2,190 names a second**, against a target of 2,000. None had been deleted |
| In pages of 1,000 | 538, where one listing of 1.5 s for each page allows 667 |
| A census, under `--purge-within 120s` | 57 s. At that rate 600,000 take 19 minutes, in a period of 30 |
