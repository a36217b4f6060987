# With `--presume-dead-after`, one suspended machine served deleted rows

- **Status:** partly fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the known bugs
- **Test:** `while_death_is_presumed_a_quorum_on_the_nodes_own_machine_proves_nothing` in `crates/cluster/src/freshness/tests.rs`
- **Left:** A node answers from old state if the evidence of its end was wrong: after a mistaken `freshet fence`, or under `--presume-dead-after` if it is frozen together with two sponsors and their clocks. Under `--exclusive-name`, a lone node needs only its own clock to stop.

## How it showed

Three of four nodes were on one machine, which was suspended with its clocks. Their namespaces were taken over and changed. When it woke, its nodes vouched for each other, and returned deleted rows.

## Cause

The option assumes that three clocks never stand still together. But a node takes sponsors on its own machine if there are no others, and those share one clock.

## Fix

While death is presumed, a node whose own machine holds a quorum of its sponsors makes no roll calls, and reads the roster.

## What it costs

Under that option, each query of such a node waits for the bucket. That is every node of a cluster on one machine.

## What it does not cover

The [assumptions of each kind of evidence](../../docs/operating/failures.md#what-recovers-by-itself) remain. A machine is known by its kernel, so virtual machines that are suspended with one host count as several.
