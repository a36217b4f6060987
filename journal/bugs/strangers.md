# Callers with no key could evict a node, close its port or exhaust its memory

- **Status:** fixed
- **Harm:** security
- **Test:** `the_description_of_the_api_is_built_only_once` and `a_stranger_makes_room_in_a_full_port_even_in_a_handshake` in `crates/server/src/net/tests.rs`; `a_port_full_of_unfinished_headers_takes_a_small_share_of_the_memory` in `crates/freshet/src/serve/budget.rs`

## How it showed

Four megabytes of requests for `/openapi.json` got two nodes evicted. With TLS, 600 silent connections kept every tenant out of a port of 256. And 12,500 connections with unfinished headers
killed a node of 1 GiB. All three cases now pass.

## Cause

The description was built for each request, in 2 ms. A connection in the handshake of TLS or of a peer did not make room in a full port. The number of connections did not depend on the memory.

## Fix

The description is built once. Both handshakes obey the sweeps of a full port. The default of `--max-connections` follows `--memory`.

## Cost

A node with less than 8 GiB takes fewer connections by default. In a full port, a handshake that takes over a second is cut off.

## What failed

Nothing else was tried.

## Attempts to break it

The tests of the description and of handshakes fail with their fixes taken out.
On a release build from before these attempts, the case that first showed it passes.
