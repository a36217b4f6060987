# A node whose small requests to the bucket succeeded never gave way, though its log could not be written

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_alone_cannot_write_its_log_gives_way` and `a_node_that_alone_cannot_read_segments_gives_way_and_returns_once_it_can` in `testing/simulation/tests/scenarios/health.rs`

## How it showed

An independent tester of the cluster's core sent ten writes of 100 KB a second to four nodes at `ae91e24a`, and gave one process one of these faults for 100 s. It stayed ready each time, which breaks promise L12 of [the list](../../testing/promises.md).

| Fault | What writes got |
|---|---|
| Packets over 1,400 bytes between the owner and the bucket are dropped | 503 |
| The bucket refuses the owner's requests for the log | 503 |
| The bucket gives all of the owner's conditional PUTs a 409 | 503 |
| The bucket refuses the owner's reads of segments | 429, once the backlog was full |
| Large packets between one of two indexers and the bucket are dropped | 429, for 22-79% of them |

## Cause

A process counted as failing only if all its reads, or all its writes, had failed for 3 s. Any answer ends that spell, and its pulse and its own check of the path are small writes that still succeed.

## What failed

The log's writes were given a spell of their own, which no other answer ended. That was built, and the test above then passed.
But a process resigns if it is failing and a peer is not, and a peer with nothing to write is never failing. When the bucket refused the log entries of *every* node, each of the three in turn took the namespace and resigned.
Within a minute the roster had changed 19 times, and two of the three were unready. A fault of one namespace's log looks the same to the nodes, and would so disturb every other tenant.
That is worse than the bug, and breaks the other half of L12. `nobody_gives_way_when_the_bucket_refuses_every_nodes_log_entries` now guards against it.

## Fix

When a read or a PUT of a namespace's data has failed for good, the process makes a harmless [trial](../../crates/bucket/src/trial.rs) like it. That reads the same object. Or it makes a PUT whose condition cannot hold to the same folder of no namespace, and then stores as many zeros under `probes/`.
If that fails too, it asks a peer of its own role to make the same trial, and then makes it again. Only if it fails twice here, and passes there in between, does the process count as failing. It does until it passes that trial itself.

So a fault that all share moves nothing, and neither does one of a single namespace's log. The first PUT alone would not do: a store may refuse it before it reads a body, and a lasting 409 would look the same.
At first the zeros were stored in that folder, and the simulation's seed 0 found them left among the segments.

## Cost

Each failure takes the 5 s or more for which a call is retried, so a process gives way after about 20 s, and later for large objects. Trials are of 2 MiB at most, so a fault of only larger requests is not found.
The faults in the table were not repeated on real processes.
