# Independent testers of `format-8`

Testers who had not written the code ran the merged branches as users, on real processes. None found a lost write or a stale answer.
They found their faults where two features meet, as earlier testers did. Their builds were optimized for tests, on a crowded machine, so nothing here is a timing.

## What held

| Area | Evidence |
|---|---|
| The main job, through the SDK | 8,650 filtered queries while 200,000 legal passages were written and deleted. None was wrong in freshness, filter, count, order or distance. Recall was 0.9999 |
| Pages | 0 of 7,604 walks differed from an exact search: with copies, awkward shapes, spreading, tiny caches and killed owners |
| Resends | About 23,000 changes, with a tenth of the replies lost, requests copied, and nodes killed or paused. No read was wrong |
| Upgrade, rollback and `format-8` under load | Every request got a 200 in four runs. The slowest write took 1.3 s |
| Tenants | No read, listing, copy, header or token reached another tenant's rows |
| `serve` | Eight kills under writes lost nothing. Writes resumed in 4-5 s on a folder |

## What they found

| Find | Cause | State |
|---|---|---|
| An auditor's key for a longer prefix locked its own customer out, and shortened its queries across namespaces | The new entry passed for another customer's | Such a key is refused |
| `restore --as` put a tenant's rows in the shared space | The new name was parsed with no tenant | It stays with the source's tenant |
| `erase --prefix @1` took every tenant whose id begins so | A prefix was only text | Part of an id is refused |
| Of two `Freshet-Tenant` headers the first won, so a client could outbid a gateway | | 400 |
| Rows were served long after their key's revocation, if the log's first copy was lost | "No such object" counted as a read under the key | The lease then needs a trial under the key |
| The manual said to take a new key after a 424, which could apply a write twice | A 424 can hide an earlier success | The advice is to send the same key first |
| An SDK call that raised was applied later, and brought a deleted row back | Its fetch can begin the change for four minutes | [Narrowed to 75 s](bugs/token_begins_late.md) |
| A full drive stops `serve`, and a deletion cannot make room | Nothing keeps room for heads and floors | [A reserve](serve.md#a-full-drive-and-a-lost-cache) |
| `serve` needs `fence` after a crash that loses its cache | The locks live in the cache, not in `--data` | They are in `--data` now |
| A branch across tenants shows its source's name, and in the shared space its id | `parent` is not held against the key's rights | It is shown only to keys that reach the parent |
| A node with no peer gives a 202 with one copy of the body | Every offer failed, which counts as having no peer | [Fixed](bugs/one_copy_of_a_body.md) |
| Rotating a key that allowed overlap, without that flag, closes its prefix to others | The flag was not carried over | [It is now](bugs/rotation_closes_shared_prefix.md) |
| A folder that is renamed under `serve` is made again, and the next start advises `adopt` | Writes create their parents | Fixed later: a folder that has existed is never made again, and its requests fail |
| A second fetch of a refused body over 1 KiB gets an unknown outcome, and a keyed 400 from parsing is not final | Neither leaves a receipt | [Fixed](bugs/refused_body_told_unknown.md). The same bytes get the same 400 |
| Usage was 5.5% short in one run with pauses, at a load of 160. Four others were within 0.3% | Not found. Perhaps the 3 s allowed for a stopping node's last save | **Open** |
