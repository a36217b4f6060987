# Checking the promises from outside

[The list of promises](../docs/promises.md) is checked by a program whose author did not write Freshet. It is not part of this repository, and shares no code with it.
It starts four nodes, two indexers and the emulator at 100-200 ms as processes on one machine, each node and indexer in a network namespace of its own. Clients record every request
before they send it, while 36 kinds of fault are dealt: kills, stops, pauses, partitions, lossy links, outages of the bucket, and empty, old or damaged cache disks.
It then searches the bucket and the cache disks for deleted rows, kills and wipes everything, reads it all back, and runs `freshet verify`. From the record alone it judges 61 promises.

| Profile | Settings |
|---|---|
| `tight` | Tiny caches, and `--grace 2s --purge-within 20s --idle-release 3s --backlog-limit 512KiB` |
| `default` | The default settings, with purges on request and a surge of keyed writes |
| `lease0`, `tight-lease0` | The same with `--lease 0`, stopped clocks, and jumps in the time of day |
| `storm` | Two faults at all times, on crowded nodes |
| `long` | Partitions and outages of 20 to 70 s |

A seed fixes the order of the faults, but not their timing. The check does not try TLS, damaged buckets, proxies, upgrades, imports, real SDKs, overload or large namespaces.

## The runs

Every run is listed, whatever its result. *Answers* are queries that got a 200, 400 or 404, and *accepted* are other requests that got a 200. *Refused* requests got a 429 or a 503,
and *lost* ones no reply or no connection: many clients give up after a second or two. The counts leave out the surge of keyed writes.
The *first* version of the check expects the protocol of `2dae3d4`, and the *second* the corrected rules for resends.

| Commit | Check | Profile | Seed | Faults | Answers | Accepted | Refused | Lost | Promises held | Untried | Broken (times) |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| `2dae3d4` | first | tight | 584655 | 52 | 94,954 | 33,815 | 9,376 | 13,778 | 55 | B14, W7, D2 | B6 (2), B7 (41), L10 (567) |
| `2dae3d4` | first | tight-lease0 | 182231 | 57 | 84,240 | 28,246 | 5,190 | 13,728 | 57 | W7, D2 | B7 (37), L10 (257) |

<!-- end of runs -->

## What broke at `2dae3d4`

Before those, 24 runs of `2dae3d4` dealt 1,072 faults and got 1,500,800 answers, and eight more followed. They and some staged cases broke these promises:

| Id | What happened |
|---|---|
| B7 | A deletion was resent while its namespace was missing, and its delayed first attempt later removed acknowledged rows. This showed in every run that tried it. |
| B6 | A write that was resent with no header landed again after a later delete or overwrite, in about one run in three. |
| B5 | In a staged case, an SDK's resend after a lost reply brought back a row that another client had deleted. |
| B14 | Under a lease, a node whose clock had stood still answered from old state. With `--lease 0` it did not. |
| L10 | In a long outage of the bucket, many queries waited 5 to 10 s for their 503. |
| D1 | In one `storm` with `--lease 0`, 22 segments still held deleted rows 110 s after the last fault, against a deadline of 86 s. |
