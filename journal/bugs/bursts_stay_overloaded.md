# Without a lease, a node goes on refusing queries at a load that it can carry

- **Status:** open
- **Harm:** lost service
- **Test:** `refusals_end_after_a_stall_even_if_proofs_release_queries_in_bursts` in `crates/server/src/admission/tests.rs`
- **Left:** With the default of no lease, a busy node that has once been overloaded can go on giving 429s to a part of its queries, at a load that it carries with a lease. `refusals_end_after_a_stall_even_if_proofs_release_queries_in_bursts` is expected to fail.

## How it showed

In [the measurement of what the corrections cost](../cost-of-corrections.md), four nodes of three cores missed 3-6% of 6,000 queries a second by default, and none with a lease.
That run did not keep the kind of each miss. So it is an inference that they have the cause below, which the test shows on the queue alone.

## Cause

A queue that counts as overloaded refuses a newcomer whenever it holds over 20 ms of work, and each refusal prolongs the overload by a second (`Fifo::is_full`).
Without a lease, one read of the roster releases many queries at once. Such a burst can be over 20 ms of work though the thread is idle before the next, so the overload never ends.
In the test, a thread that is 70% busy refuses 11% of its queries a minute after one stall.

## What failed

Nothing has been built yet. A refusal could prolong the overload only if the queue has not been empty lately. But a line of costly searches is often empty under a true overload too,
so that rule should hold only without a lease, and needs a measurement under overload. A longer limit than 20 ms without a lease would be plainer.
