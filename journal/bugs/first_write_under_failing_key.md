# A first write under a key that the store refused with a 503 never got a 424

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of keys
- **Test:** `a_first_write_gets_a_424_only_if_the_store_refuses_its_key` in `crates/freshet/tests/cluster/refused_keys.rs`

## How it showed

Each such write took 25 s and said that the bucket was unreachable, while other writes succeeded.

## Cause

Only failed reads counted against a key, and only if a namespace was under it already.

## Fix

Once the canary's write has used up its retries, the node writes and reads eight pairs of tiny objects, one of each under
the key. If all the plain ones succeed and none of the others does, and that stays so until 15 s have passed, the write
gets a 424. Nothing is remembered, since a client can make up any number of keys.

A first attempt compared only once. It gave a 424, which no SDK resends, after a failure of 5 s.

## Cost

A client that hangs up meanwhile leaves up to 17 empty canaries behind, which nothing deletes (abandoned_write_leaves_probes).
Each such write takes 15 s, and up to 35 small requests every 4 s. An outage adds one to each attempt.
A key service that is down for 15 s can give a write a 424, where reads wait for 30 s.
