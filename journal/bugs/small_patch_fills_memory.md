# A patch of 30 KB filled a node's memory

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of the limits
- **Test:** `a_patch_is_charged_for_its_copy_in_each_row` in `crates/freshet/tests/cluster/greedy/multiplied.rs`

## How it showed

One `patch_by_filter` gave 40,000 rows a list of 10,000 numbers. A node of 2 GiB had passed 3 GiB within four seconds, and the router's resend could take a second node.

## Cause

The resolver built every patched row, and only then added up their sizes. It had to know the sum first only for a partial patch, which takes another path if its rows are too many.

## Fix

Each row is measured and charged before the next is made. A partial patch stops collecting as soon as its rows are too much for one part.

## Cost

None. A patch that is not partial no longer keeps a list of its rows beside the writes.
