# The 503 that asks for `freshet fence` took 10 to 25 s

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a reader of the known issues
- **Test:** `a_write_that_waits_only_for_an_operator_is_refused_at_once` in `testing/simulation/tests/scenarios/fencing.rs`

## How it showed

A node was lost with two of its sponsors, and nothing showed that it had ended. Every write to its namespaces was held for 25 s before it got its 503, and a query that was in doubt for 10 s.

## Cause

The router holds a request through every passing failure, and took this for one.

## Fix

From 15 s after the eviction, the failure is a lasting one, which the router passes on at once. Until then, evidence may still come, so requests are held as before. They always are under `--presume-dead-after`.

That such a node's namespaces [wait for an operator](../../docs/operating/failures.md#what-recovers-by-itself) is by design. If it is only frozen with its sponsors, it would answer without its successor's writes.

## Cost

After those 15 s, a client must itself resend until the node is fenced or returns.
