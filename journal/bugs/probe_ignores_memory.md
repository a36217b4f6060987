# A follower's probe downloaded large entries without asking for memory

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_look_ahead_reads_no_entry_for_which_its_node_has_no_memory`, `a_probe_loads_no_entry_in_doubt_for_which_its_node_has_no_memory` in `testing/simulation/tests/scenarios/damage/followers.rs`

## How it showed

A reader of the code noticed it in the look ahead, and a developer then found it in the loading of entries in doubt too. In the simulation, a follower with 4 MiB to spare read and decoded an entry of 6 MB in either way.
A real node that is nearly full would pass its limit. That was not staged.

## Cause

A node accepts a follower by the size of the tail that its owner announces. A probe reads entries that no owner has announced, and nothing counted those.

## Fix

A probe downloads and decodes each large entry as a replay does, once the node has room for that step. If there is none within 600 ms, the probe fails, and the query is left to the owner. Both tests were seen to fail without it.

## Cost

While its owner is away, a follower on a node that is nearly full refuses queries beside a large entry.

## Attempts to break it

By reading, a follower that catches up also reads confirmed entries without asking. That was left: those are part of its tail, for which followers are declined and given up, though only after the tail has grown.
Nor does a probe ask before it builds the rows of an entry that it has decoded.

An independent tester ran it on a real follower of 256 MiB, once for each build. The peak was 225 MB, against 365 MB on `ae91e24a`.
