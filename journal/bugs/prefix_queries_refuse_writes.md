# Searches by prefix got their key's writes refused

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `listings_leave_memory_for_their_keys_writes` in `crates/freshet/tests/cluster/greedy/mod.rs`

## How it showed

On a node of 1 GiB, 40 clients searched by prefix, and 40-75% of that key's writes got a 429.

## Cause

It came from [a fix](listings_fill_memory.md). Waiting listings took whatever of the key's share was freed, while a write
is refused at once.

## Fix

A listing waits until its key would hold no more than stays free, which leaves a third of the key's share.

## Cost

A third fewer listings run at once, and they wait while their key's large writes are under way.
