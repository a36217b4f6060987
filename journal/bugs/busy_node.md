# A busy node gave a new namespace a reduced effort

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_busy_node_finds_a_rare_name` in `crates/freshet/tests/cluster/rare_names.rs`

## How it showed

Another namespace's load kept a node's thread busy. The first 16 queries of a namespace then had a recall of 0.65, against 1.0 on a quiet node. That case now passes.

## Cause

While searches waited 2 ms for a thread, a namespace that had few audits was searched with less than its starting effort.

## Fix

A search [scores every cluster](starting_effort.md), and nothing lowers its effort. A node that cannot afford a search refuses it with a 429.

## Cost

See [starting_effort](starting_effort.md).

## Attempts to break it

[Twelve new kinds of data](../recall-on-new-data.md) were measured on a machine with five times as much work as cores. Load plays no part in choosing the effort. Its script exits with 0 on a release build of `551b806`.
