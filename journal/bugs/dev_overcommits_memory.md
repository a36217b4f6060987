# Each node of `freshet dev` took all of the machine's memory for its own limit

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `the_nodes_divide_the_machines_memory_unless_they_are_given_a_limit` in `crates/freshet/src/dev.rs`

## How it showed

It was found by reading. No machine was filled to show it.

## Cause

The nodes divided the default cache among themselves, but not the pools for requests and backlogs. On a laptop, three of them could together admit nearly twice its memory.

## Fix

Unless they are given a limit, their caches share a quarter of the memory as before, and their other work a half. That leaves the quarter which an indexer takes.

## Cost

On a small machine, `freshet dev` refuses large requests sooner.

## Attempts to break it

With the division undone, the test fails. Several indexers still take a quarter each.

Someone else read it, and sent cold vector searches to one node with what each of three gets on a machine of 8 GiB. All were answered alone, and all but two of 40 when sent four at once. `freshet dev` itself was not run on such a machine.
