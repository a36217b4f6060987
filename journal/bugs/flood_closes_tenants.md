# A flood of connections with no key closed tenants' idle connections

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_flood_of_strangers_closes_no_connection_that_has_shown_a_key` in `crates/freshet/tests/cluster/connections.rs`

## How it showed

A stranger kept 6,000 connections open to a node of 1 GiB, and went on opening more. A tenant that sent a query every 1.5 s on a kept connection waited 0.2-1.0 s for each. With the fix it waited 2-7 ms.

## Cause

A full port closed every connection that had been idle for a second. The tenant then had to connect again, behind the flood in the kernel's queue.

## Fix

Connections that have shown no key have a limit of their own, which is three quarters of the port's default, and at that limit only they are closed.

## Cost

A *new* connection still waited behind a flood, until the port got [a lobby](../floods.md#connections).

## Attempts to break it

At first the fix doubled the port's places. A few keys could then [fill a node](unfinished_requests_fill_memory.md), so that was undone.
