# Receipts that a node inherits can shut other keys out

- **Status:** open
- **Harm:** lost service
- **Test:** `receipts_that_one_key_inherits_leave_another_room_for_a_thirtieth_of_the_pool` in `crates/governor/src/tests.rs`
- **Left:** If the receipts that a node inherits in a takeover fill its memory for them, other keys that hold over a 64th of that memory get 429s for changes with a key or a retry count, for up to five minutes.

## How it showed

By reading the fix of [receipts_fill_memory](receipts_fill_memory.md), and then in a test of the pool alone. It breaks L17.

## Cause

A new owner must keep every receipt that it inherits, so those are charged but never refused. While the pool is over its limit, each key may have only a 64th of it.

## What was considered

No fix was built. Dropping receipts would let a duplicate be applied, and giving the other keys their usual shares beside a full pool could take the node past `--memory`. Both are worse than a 429.
