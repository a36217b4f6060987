# In a cluster of three processes, one loss during an outage stops every warm query

- **Status:** open
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** Expected to fail: `one_of_only_three_processes_may_die_in_an_outage` in `testing/simulation/tests/scenarios/outages.rs`
- **Left:** All of it. A fourth process avoids it.

## How it showed

Two nodes and an indexer were answering through an outage of the bucket. The indexer was killed, and every query got a 503, in 3 runs of 3.

## Cause

A node with two sponsors needs both.

## Fix

None is known. That quorum is what lets one survivor of three take over, so lowering it would allow a stale answer.
