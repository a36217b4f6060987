# Thousands of small writes that other nodes passed on killed their owner

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_crowd_of_small_forwarded_requests_is_charged_to_its_key` in `crates/freshet/tests/cluster/greedy/peers.rs`

## How it showed

One key sent 14,000 writes of 60 KB at once through two routers of 8 GiB, with a bucket 0.8 s away. Their owner, a node of 1 GiB, passed its memory.

## Cause

The first 64 KiB of a request are free, because the limit on connections bounds their sum. It does not bound the requests that come from peers.

## Fix

While over 256 requests are in flight on a node, each further one from a peer is charged its whole body and 64 KiB more.

## Cost

A node of 1 GiB has room for some 4,000 forwarded requests at once, and one of 4 GiB for four times as many. Beyond that they get a 429. On a busy node each takes the lock of the pool.

## Attempts to break it

In [the second search](../deadly-requests.md), someone else sent 14,000 requests at once through two routers, three times: padded writes, writes of 50 KB, and queries. Each got a 200 or a 429.
The owner of 1 GiB peaked at 451 MiB, and the bystander was always answered.
