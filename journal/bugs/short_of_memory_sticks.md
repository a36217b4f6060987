# A node stayed short of memory for minutes after the memory had been freed

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_stops_being_short_of_memory_once_that_is_freed` in `crates/freshet/tests/cluster/greedy/lasting.rs`

## How it showed

After a takeover of full backlogs, an idle node refused long queries and large writes for 152 s after all was indexed. That case now refuses nothing
by then, though chiefly because its backlogs no longer make it short at all. The test does.

## Cause

The watch goes by resident memory. With a large cache the allocator keeps what is freed, and returns it only while it is being used, which a node that
refuses its work hardly does.

## Fix

While memory is tight, the node has the allocator return all that it has kept, four times a second.

## Cost

Nothing at other times.

## Attempts to break it

Its script passes on a release build. Pins could still keep a node short: see [pins_fill_memory](pins_fill_memory.md).
