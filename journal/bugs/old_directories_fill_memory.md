# Long strings that an earlier build had indexed still killed small nodes and indexers

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_namespace_whose_directories_do_not_fit_is_set_aside_and_can_be_deleted` in `testing/simulation/tests/scenarios/containment.rs`; `large_directories_come_out_of_what_a_job_has_for_its_rows` in `crates/namespace/src/owner/index/merge.rs`

## How it showed

The case of [long_strings_fill_memory](long_strings_fill_memory.md) was written by `2dae3d4`, and then opened by the corrected build on a node of 1 GiB. The node passed its memory every five seconds,
for as long as requests came. With 275 MB of such rows in place of 750, the node opened them in 582 MiB, and an indexer of 1 GiB was killed twice.

## Cause

That fix keeps new directories small, and old ones stay as they are. Opening one takes twice its size, which nobody was charged for. Each job of a split merge opens all the inputs.

## Fix

A head gives each directory's size. If together they are over one and a half times the node's memory for requests, which by default is three eighths of `--memory`, the namespace is set aside unread.
Its 503 says how much memory it needs beside the cache, and it can be deleted. A merge reserves twice what its inputs' directories have beyond 16 MiB, and leaves its jobs that much less for rows.

## Cost

Such a namespace is not readable on that node, where it used to kill it. Its merges have up to eight times as many jobs. An indexer still needs over twice the size of the directories that it merges.

## What failed

Refusing from a quarter of `--memory` would have refused the 275 MB, which a node of 1 GiB can open.

## Attempts to break it

On a development build, the 750 MB now get the 503 and are deleted, with a peak of 49 MiB. The 275 MB were branched, merged and exported and nothing was killed, but one process reached 1,009 MiB of its 1,024.
The tests cannot write such a directory, so one shrinks the memory and the other checks only the arithmetic.

Someone else had `2dae3d4` write four ordinary namespaces of up to 58 MiB: chunks with vectors and a text index, long filterable texts, 250 sparse attributes, and texts that all begin with the same 300 words.
A node of 256 MiB counted and exported each, and still counted them with a cache as large as its memory. Only the last was set aside, on nodes of 16 MiB and less. Its directories are about 3% of its rows,
so by proportion a node of 1 GiB would refuse it from about 11 GB, until a larger one opens it. By reading, a large `--cache-memory` lowers the limit, and the 503 could then ask for less memory than the node had. That is mended. Merges were not tried.
