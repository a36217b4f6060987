# Suspicions, and what came of them

Each of these was suspected after `2dae3d4` and had not been reproduced.

## Admission, routing and connections

| Suspicion | What was tried | Outcome |
|---|---|---|
| A namespace is released before its fold ends, again and again | Six busy namespaces on a simulated node with two places | Reproduced, and [fixed](bugs/released_before_its_fold.md) |
| Two nodes redirect to each other for 10 s after a handover | A simulated successor that releases the namespace at once | Reproduced, and [fixed](bugs/redirected_in_a_circle.md) |
| A flood of connections delays another tenant | 6,000 connections with no key to a real node of 1 GiB | Reproduced, and [fixed](bugs/flood_closes_tenants.md) for connections that the tenant already has |
| A node loses its lease over a link of 2 MB/s | See below | Reproduced, and [partly fixed](bugs/narrow_link_ends_lease.md) |
| Merges run out of time on an overloaded machine | Only reading. Large builds [no longer wait for idle cores](bugs/fold_waits_for_idle_cores.md), which starved them, and a merge's limit now [allows for its wait in line](bugs/purge_behind_merges.md). Each timeout doubles the next limit, up to 32 times | Likely fixed by those two. The bulk load was not repeated |

**The narrow link.** A real node with a cache of 48 MiB got 60 cold queries a second, and its link was then cut to 2 MB/s for 30 s. Hardly any of those was answered. Its reads of the roster took 1.0-1.3 s, and it
found itself slower than its peers, but it was not evicted, and all of ten queries a second to a small cached namespace were answered. Without a lease it stayed ready, and those took 1.0-1.3 s at the median. With `--lease 1s` it was not ready
from about 12 s on, and they took 0.15-0.2 s. Both were normal within 15 s of the load's end, with the link still narrow.

## Memory, limits and deadly jobs

| Suspicion | What was tried | Outcome |
|---|---|---|
| Messages between peers are charged to nobody until they are whole | 18 writes of 100 MiB through three routers of 4 GiB to an owner of 1 GiB; replies of 50 and 150 MiB from two owners of 4 GiB through a router of 1 GiB | The writes killed the owner, which is [fixed](bugs/arriving_messages_fill_memory.md). The replies took the router to only 0.33 GiB, but now have the same bound |
| Receipts that list ids are charged to nobody, and one key can shut others out | They were charged, but only once they existed | [Fixed](bugs/receipts_fill_memory.md): they are reserved first. Inherited receipts [no longer take other keys' room](bugs/inherited_receipts_crowd.md) |
| The blocks of cold queries are charged to nobody | A node of 1 GiB with no cache disk. Up to 48 queries at once for the rows of a namespace of 1.3 GB, and up to 200 regular expressions over one of 0.5 GB | Not reproduced: its peak was 381 MiB, and the queries got 413, 429 or 503. The machine was overloaded, so few scans got far. By reading, a query that has had its turn may go on to pin more than it was charged |
| A key's limit on pins is overshot | 20 pins at once | Reproduced, and [fixed](bugs/pins_pass_their_limit.md) |
| A key's limit on namespaces is overshot | 40 first writes at once, with `max_namespaces = 3` | 29 were taken, and in another run 39. The next got a 403. [That is documented](../docs/operating/tenants.md#limits-for-one-key), and was left: namespaces have different owners, so an exact count would need one more object to agree on |
| Two deadly jobs each kill an indexer every 20 s | A test of the rule alone, since no deadly job is known | True, and [fixed](bugs/two_deadly_jobs.md) |
| Unrelated deaths set a sound namespace aside | A long crash loop in the simulation | Reproduced, and [fixed](bugs/crash_loop_sets_aside.md) |

## Limitations that were judged to break no promise

| Limitation | Why |
|---|---|
| A damaged namespace is not purged | The deadline counts from the end of the last fault, and the operations guide of `2dae3d4` already said that purging "waits while a namespace is damaged" |
| Pins that move together pass a key's limit | The limit was always one for each owner, which refuses new pins. Each of those pins was within it when it was made |
| A node that is too small for a backlog sets it aside | The documents of `2dae3d4` already asked for the same memory on all nodes, for this reason |

## Concurrent writes

Random writes were sent three at once, and compared with a model in every order. [One such three fitted none](first-cases.md#variations), which would break promise W3 or the order of writes.
One dropped an attribute, one patched by a filter, and one made the same attribute not `filterable`. Their rows were not recorded, and four reruns of that seed took other courses.

**The model had a gap that gives this very report.** It refused a declaration with no `type` for an attribute that does not exist. The product takes the type from the rows of the same write, so the third write can follow the drop
and bring the attribute back. The model ruled out each such order, and printed only what was wrong with the first.

| On `1c6e50c`, unless it says otherwise | Outcome |
|---|---|
| Such threes, staged among random writes, with the model as it was | 19 sets fitted no order, in a run that staged 46 |
| The same, with the model mended | All 2,256 writes, with 194 staged threes, fitted a serial order. No by-filter operation even missed a concurrent row, as it may |
| 6,261 more random writes on `f0e6a48`, with the model as it was and a bucket of up to 40 ms | One set fitted no order. It too had a drop beside a declaration with no type, and the mended model gives its ids and that attribute's values |

So no wrong answer was found. The first set cannot be replayed, so this is its likely cause and not a proven one.

The one refusal that the model lacked was of a write whose whole text is a stop word with `last_as_prefix`. That is stricter than it need be, changes nothing, and was left.

## A cluster of two builds

With `f357e41` and `9fc89dfd` mixed under kills, stops and pauses, eight updates of a schema or of metadata got no reply for 90 s, and one process logged that its bucket was a copy.

Two more runs had eight such requests. Each had a key, and a staged case then hung in the same way every time: `f357e41` answers an update, the namespace is deleted, and the update is sent again.
That is [a bug of `f357e41` that was since fixed](bugs/resent_update_describes_the_present.md), but its receipts made later builds hang too. The same steps from `2dae3d4` got a 404 at once.
The same code also held up the repair of a damaged namespace that is read-only. [Both are fixed](bugs/undescribed_update_hangs.md), and so is [the false error](bugs/leaver_reports_a_copy.md).

The documented upgrades to `37355e4f` were then made under the same load, and followed by kills, stops and pauses: twice from `2dae3d4`, by stopping and by killing it, and once from `9fc89dfd`, one process at a time.
Of 8,689 changes none hung or got a wrong status, every read after them was right, and `verify` found no damage. After the full stop, 77 resends were told that their outcome is unknown, which is all that the receipts of `2dae3d4` can show.
