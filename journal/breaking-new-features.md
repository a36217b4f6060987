# Trying to break the newest features

Someone who had written none of it tried to make keys, undo, backups, erasure, spread namespaces and the search lose data, leak it or answer wrongly.
They used real processes, plain use and one ordinary fault at a time, and read the code. The faults were kills, pauses, stops, emptied disks and a paused bucket.

## What broke

| Bug | How it was found |
|---|---|
| [Recall of 0.79 when most vectors are zero](bugs/zero_vectors_lower_recall.md) | One kind of data gave 0.95, which is within the promise. All the others gave 0.99, so it was pushed further |
| [A first write with no rows dropped its key](bugs/first_write_drops_key.md) | By asking whether the fix for a first write of only a schema covered a field that came later |
| [A hold could not be lifted once its key was revoked](bugs/revoked_hold_cannot_be_lifted.md) | By trying every call on every kind of namespace after a revocation |
| [A refused copy was logged as done](bugs/refused_copy_logged_as_done.md) | By printing each request beside its record |
| [`erase` did not name a deleted branch](bugs/erase_misses_deleted_branch.md) | By trying to get the rows back afterwards |

Four of the five lie where two features meet. The random comparisons below found nothing.

## What held

| Subject | What was tried |
|---|---|
| Revocation | 303 keys at once, over namespaces that were busy, followed, closed or had standby copies. Answers stopped after 7 s, every disk was clear within 30 s, and all rows came back with the keys. Also a spread namespace, and copying out or undeleting meanwhile |
| Moving a namespace | 19 odd ones, such as with extreme values, dropped vectors or only a schema, through export, backup, copy, hold, `as_of` and undelete |
| Purging | 188 random histories of patches, drops, copies, holds, rewinds and restores, a third under faults. The objects were searched for each removed id, word and vector. Those were found before the purge, and never after |
| API keys and the audit log | About 90 requests with keys that were limited, expired or revoked, deferred ones too. No log held a key or a text. Sixteen commands at once lost no entry of a key file |
| Backups | Killed commands beside faults, a folder that refuses large files, and mistyped places |
| Queries across namespaces | 6,300 random exact queries of every kind, against one namespace of the same rows. The parts lacked, dropped or reordered attributes. Also fresh and whole batches over 200 namespaces, on nodes with 24 places each |
| A spread namespace | 2,000 such queries against one node with no indexer, amid faults, changes of the schema, holds and undeletes |
| Patterns | Every character that has case, in a segment against the tail. 450 patterns on 280,001 rows against a plain model |
| Import | 211 variants of four files as people save them, and 23 awkward files and folders. None that holds rows in a documented form was misread |

## Recall

Each set had 120,000 rows, or 40,000 at 768 dimensions. It was asked for the top 1, 10 and 100, under filters of 30% and 2% and one that is far from the query, with 50 queries each. Twelve more were cold.
The sets included rows of a Hadamard matrix, nested clusters, scales from 1e-24 to 1e19, a few huge outliers, a time in one coordinate, waves, sparse simplices, a shell around the query and queries from another distribution, at 2 to 3,072 dimensions.
Others were searched by a second vector, a nullable one, `after`, `limit.per`, after most rows were deleted, and across namespaces.

But for the zeros, no figure was under 0.992. Fourteen sets were run again with new seeds after rows came to be read from disk in one wave, and the lowest was again 0.992.
One set showed 0.02, which was the test's own rounding: it centred rows of 1e-17 on a median of 0.05.

## Left as it is

- Across namespaces, `["embedding", "Eq", null]` gets a 400 if that vector is not nullable in one of them, and the message does not say so.
- A backup to a folder that refuses its files took seven minutes to give up.
- `import` reads a Parquet duration as a plain integer, and with `--flatten --first-id` takes the JSON that pandas writes by column for one row.
- An emptied namespace that is exported and imported shows `awaits_first_upsert`.
- By reading: after [a rollback](bugs/quiet_owner_forgives_rollback.md), the floor's keeper says that the floor went back only once its repair has been answered. A write that reads the repaired floor in between could still get a 200. The next claim reports the loss either way.
- `undelete` twice gave a 404 for a namespace that had just been restored and deleted, in a run that also purged at random. That happens every time if the backup was taken during a purge, which is then overdue. Whether those two were is only inferred.
- Since the limit on open namespaces became strict, a query over 200 of them on three nodes with 24 places each takes about twice as long: 10 s against 5, and 41 s against 18 on a badly overloaded machine. Each pair is one run with its own faults.
