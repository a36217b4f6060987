# A few keys killed a node with small requests that they never finished

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `unfinished_requests_are_charged_for_their_heads_and_their_bodies` in `crates/freshet/tests/cluster/greedy/mod.rs`; `a_port_full_of_unfinished_headers_takes_a_small_share_of_the_memory` in `crates/freshet/src/serve/budget.rs`

## How it showed

Six keys opened 4,080 connections to an idle node of 1 GiB. Each then sent 64 KB of headers and all but a byte of a body, most of them of 65 KB. The node passed its memory within five seconds.

## Cause

Such a connection holds about 200 KB: its head, its buffer, and a body whose first 64 KiB were free. The limit on connections allowed for 80 KB, and [flood_closes_tenants](flood_closes_tenants.md) had doubled that limit.
A port takes fewer while memory is tight, but these were opened before it was.

## Fix

A request whose head and body come to over 8 KiB is charged for both in full. The limit on connections is again 2,048 for each GiB, of which callers with no key may have three quarters.

## Cost

A node of under 8 GiB takes half as many connections, so one key has 1,024 for each GiB. A request of 8 to 64 KiB now takes the lock of the pool.

## Attempts to break it

In [the second search](../deadly-requests.md), someone else filled the port of a node of 1 GiB from six keys: with unfinished heads, bodies, chunked bodies and gzipped ones, and with pipelined queries whose replies were never read.
The highest peak was 542 MiB, and the bystander was always answered.
