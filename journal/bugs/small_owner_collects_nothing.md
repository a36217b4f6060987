# Deleted rows stayed in the bucket if their owner could not hold an earlier owner's last entry

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a tester of the fixes for memory (`f98ac018`)
- **Test:** `a_large_entry_that_is_indexed_already_does_not_fill_a_small_successor` in `crates/freshet/tests/cluster/greedy/small.rs`; `the_end_of_an_entry_shows_its_own_claim_and_no_other` in `crates/storage/src/log/entry.rs`; `a_deletion_collects_an_entry_that_is_either_damaged_or_too_large_for_its_node` and `a_deletion_collects_an_entry_that_is_both_damaged_and_too_large` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

A node of 4 GiB took one write of 125 MB, and was killed once that was indexed. Its successor had 256 MiB, and deleted the namespace. With a grace period of 8 s, the entry and all its rows were still in the bucket a minute later.

## Cause

An owner holds the last entry of each earlier epoch against its head before it collects what it inherited. [That read asks for room](old_entry_fills_a_small_node.md), and so failed every time.

## Fix

The check needs only the entry's claim, which is stored last. Of an entry of over 64 KiB it first reads the last 16 bytes. If they have the head's claim, the whole entry could not have spoken against the head, whether it is sound or damaged.
Otherwise the checksums of both its keys are tested a megabyte at a time. Only a sound entry that lacks the claim is read whole, so a head is still ruled out only by an entry whose checksum holds. The format is unchanged.

## Cost

More reads where the end does not show the claim. Another cluster's sound entry may rule the head out, so a node that cannot hold it still collects nothing until the namespace is deleted.

## Attempts to break it

The first test fails on a build without the fix. In the first case the entry is now gone 18 s after the deletion, and the node's peak is 53 MiB, where it was 171. The second test has plain and compressed entries with claims of every encoded length. A real node also collected an entry of 126 MB that was compressed to 0.5 MB. None was given a large foreign entry.

Someone else read the check of the last bytes, and found no way to pass another claim's entry but a match of its random stamp. In the simulation, with the default settings, they cut one byte from an entry of 5 MiB and gave its next owner 4 MiB to spare.
While the name stayed in use, the entry was still there an hour after the deletion, which breaks the promise of deletion. With the name unused it left after 33 minutes, because each sweep claims the namespace again, and a head forgets all but 32 claims.
With either trouble alone it left in 65 s. That led to the check in pieces.
