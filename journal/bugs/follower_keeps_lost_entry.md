# A follower that takes over serves an entry that the bucket has lost, and does not put it back

- **Status:** limit
- **Harm:** lost service
- **Found by:** [an outside check of the promises](../promises-with-marks.md)
- **Left:** It needs a store that loses both keys of an entry. The loss is reported, but only at the next change of owner, and the writes that were acknowledged meanwhile cannot be read until the namespace is repaired.

## How it showed

An owner was killed, and both keys of its last entry were deleted. Its follower took over, answered with that entry's row, and acknowledged further writes. Flushes failed with only a warning.
At the next change of owner, 12 of 14 such namespaces answered 500. An orderly stop took 93 s.

## Cause

By reading, the claim resumes from the follower's memory, and so never reads that slot. It should write the entry again, or refuse at once. Neither was tried.
