# A node that was frozen while it joined passed on a write that it held, which undid a later delete

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_write_that_came_before_its_node_had_joined_is_never_applied` in `crates/freshet/tests/cluster/serving.rs`

## How it showed

A starting node was frozen with its clocks as soon as it listened, and a client sent it an upsert. The client resent that elsewhere, and then deleted the row.
When the node woke, eight seconds later, it joined and passed the upsert on. The row was back.

## Cause

A starting node held requests for up to 3 s by its own clock. Nobody watches a process that has not joined, so no eviction showed the freeze, however long it was.

## Fix

A change that comes before the node has joined gets a 503, once it has joined, so that a resend succeeds. Queries are still held. The case that first showed the bug passes.

## Cost

A client that writes to a node in the second before it is ready must send the write again, as the official SDKs do.

## Attempts to break it

This was only read, and nothing was found. Whether the node has joined is noted before the request waits, so no clock takes part in the refusal.
