# What a start checks of the store

A start proved only that one client's conditions are honoured. The rest was left to `freshet doctor`, which nobody has to run. A review ran both on MinIO 2025-01-20:
the doctor called it unsafe, and a node served on it.

## Options

| Option | Cost of a start | Misses |
|---|---|---|
| The probe alone, as before | two round trips | whatever takes a race, a read, a deletion or a listing to show |
| The whole doctor | 13,000 requests, and several objects of 32 MiB, in a node that may have 200 MiB | what the doctor misses |
| The whole doctor, only when a cluster is created | none later | every existing cluster, and a store that is replaced or upgraded |
| Checks in the background, while serving | none | nothing, but writes are acknowledged before the verdict |
| **The same checks side by side, with four rounds and small objects** | about 170 requests. A new cluster's first node was ready in 4.9-5.1 s against 2.4-3.1, with round trips of 100-200 ms and listings of 1-2 s | rare faults, and those of large objects |

We chose the last, and closed its gap by having the doctor leave a verdict of "unsafe" in the store, which every start reads. Only the first and the last were built.
The verdict stops no running process: a tool that may be run beside production should not be able to end it.

Listings set the time, since the emulator makes one take ten round trips. The check of paging made fourteen in a row. It now asks for every page at once and then follows the chain,
which shows the same, and shortens the doctor too. The check of fresh reads lists after each of its four steps, so a start leaves those listings out, and lists one deleted key instead.

The doctor waits 1.1 s between two writes of a key, for stores that allow one a second. A start waits only if the store is known to need it, or if its first try could not tell.
A start that still cannot tell after a minute fails, as it did for an unreachable bucket.

## Old versions

On a bucket with versioning, a purge erases nothing. Asking for the bucket's settings needs a permission that no node has. But S3 and Azure name a version in the reply to a PUT only if they keep it,
and each process makes a PUT every second, so a change is noticed while it runs. Google always names a generation, so there a node reads one that it has replaced. All of that follows the providers' documents.

| Option | Against it |
|---|---|
| Refuse to start | Versioning loses nothing, and the guide allowed it with a rule that expires old versions |
| Delete the versions | It needs further permissions, and defeats a policy that somebody chose |
| A further field beside `is_purging: false` | Existing callers would still read "done" |
| `is_purging: true` for ever | A caller waits without end, and is not told why |
| **Do the work, and then answer a GET with a 400 that names the cause** | The GET no longer shows the deadline there |

The replies to a POST and a PATCH cannot be errors, since their change was made. They say `is_purging: true`.
