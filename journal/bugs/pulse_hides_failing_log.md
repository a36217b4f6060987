# A node whose small requests to the bucket succeed never gives way, though its log cannot be written

- **Status:** open
- **Harm:** lost service
- **Test:** `a_node_that_alone_cannot_write_its_log_gives_way` in `testing/simulation/tests/scenarios/health.rs`
- **Left:** If only some of one process's requests to the bucket fail, such as its large ones behind a wrong MTU, it stays ready and keeps its work. Writes to its namespaces get a 503 or a 429 until the fault ends or it is stopped. Nothing is lost. `a_node_that_alone_cannot_write_its_log_gives_way` is expected to fail.

## How it showed

An independent tester of the cluster's core sent ten writes of 100 KB a second to four nodes at `ae91e24a`, and gave one process one of these faults for 100 s. It stayed ready each time, which breaks promise L12 of [the list](../../docs/promises.md).

| Fault | What writes got |
|---|---|
| Packets over 1,400 bytes between the owner and the bucket are dropped | 503 |
| The bucket refuses the owner's requests for the log | 503 |
| The bucket gives all of the owner's conditional PUTs a 409 | 503 |
| The bucket refuses the owner's reads of segments | 429, once the backlog was full |
| Large packets between one of two indexers and the bucket are dropped | 429, for 22-79% of them |

## Cause

A process counts as failing only if all its reads, or all its writes, have failed for 3 s. Any answer ends that spell, and its pulse and its own check of the path are small writes that still succeed.

## What failed

The log's writes were given a spell of their own, which no other answer ended. That was built, and the test above then passed.
But a process resigns if it is failing and a peer is not, and a peer with nothing to write is never failing. When the bucket refused the log entries of *every* node, each of the three in turn took the namespace and resigned.
Within a minute the roster had changed 19 times, and two of the three were unready. A fault of one namespace's log looks the same to the nodes, and would so disturb every other tenant.
That is worse than the bug, and breaks the other half of L12. `nobody_gives_way_when_the_bucket_refuses_every_nodes_log_entries` now guards against it.

A sound fix needs evidence that a peer can make the very request that fails here, such as a trial of the same size under the same prefix. That is a new message between peers, and was not built.
