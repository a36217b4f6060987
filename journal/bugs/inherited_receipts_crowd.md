# Receipts that a node inherits can shut other keys out

- **Status:** fixed
- **Harm:** lost service
- **Test:** `receipts_that_one_key_inherits_leave_another_room_for_a_thirtieth_of_the_pool` and `inherited_receipts_count_for_everybody_while_memory_is_tight_and_leave_no_room_behind` in `crates/governor/src/tests.rs`

## How it showed

By reading the fix of [receipts_fill_memory](receipts_fill_memory.md), and then in a test of the pool alone. It breaks L17.

## Cause

A new owner must keep every receipt that it inherits, so those are charged but never refused. While the pool is over its limit, each key may have only a 64th of it.

## Fix

The pool knows which receipts were inherited. They count against the share of the key that they are charged to, but not against what is free, so other keys have the room that they had before the takeover.
They are the oldest, so they are the first to be given back.

That could take a node past `--memory`, so it holds only while the process, as the kernel measures it, is not tight. Otherwise they count in full, as before. So do those [beyond two pools](inherited_receipts_fill_memory.md).

The first test failed as long as inherited receipts were charged like any others. The bug was never shown on real processes.

## Cost

After a takeover, receipts can take a whole pool beside those that were inherited, for five minutes. Keys that write to the same namespace are still each charged for all of its receipts.

## Attempts to break it

Someone else filled the receipts of real nodes, and had them handed over again and again. That [killed a node](inherited_receipts_fill_memory.md), which is fixed.
