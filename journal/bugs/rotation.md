# At some lengths of vector no effort was enough, and the reported recall was false

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `recall_holds_on_joined_vectors_of_just_under_a_power_of_two` and `segments_with_the_earlier_rotation_are_searched_exactly_where_it_mixes_too_little` in `crates/vector/src/tests/rotation.rs`, `either_end_of_a_vector_reaches_both_ends_evenly_at_every_length` in `crates/vector/src/rotation.rs`

## How it showed

Two models' vectors side by side, 1,920 long, had a recall of 0.78, and the namespace reported 0.997. That case now has 0.999. The test had 0.46 before the fix.

## Cause

The rotation transformed the first and the last power of two of the coordinates, which mixed only where they overlapped. Just under a power of two that is very little, so signs and codes missed a likeness that lay in one end. An audit took a search at full effort for the truth, which had the same fault.

## Fix

After each pass the two halves are turned into each other, and there are two more passes at every length. A segment's directory says which rotation it has. An earlier segment whose padded length is over 1.5 times a power of two is searched exactly, and its owner has it rewritten. An audit's truth is an exact search of the stored vectors.

## Cost

One more field in the directory. Earlier segments of those lengths are slow until they are rewritten, and their namespace's index is not up to date meanwhile. An audit now reads every matching vector, so a large namespace gets far fewer within the same allowance.

## What failed

With the old number of passes, mixing the halves still left the first 256 coordinates up to 30% over their share of one end, at 1,536 dimensions.

## Attempts to break it

[Lengths on either side of powers of two, and segments that 2dae3d4 wrote](../recall-on-new-data.md), had at least 0.96, at the lengths that are still searched by their codes too. Its script exits with 0 on a release build of `551b806`.
