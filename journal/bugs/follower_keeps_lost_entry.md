# A follower that took over served an entry that the bucket had lost, and did not put it back

- **Status:** fixed
- **Harm:** lost data
- **Found by:** [an outside check of the promises](../promises-with-marks.md)
- **Test:** `a_follower_that_takes_over_puts_lost_entries_back_before_it_acknowledges_a_write`, `it_puts_them_back_though_nobody_writes`, `a_long_tail_is_listed_in_place_of_a_read_of_each_entry` in `testing/simulation/tests/scenarios/damage/inherited.rs`

## How it showed

An owner was killed, and both keys of its last entry were deleted. Its follower took over, answered with that entry's row, and acknowledged further writes. Flushes failed with only a warning.
At the next change of owner, 12 of 14 such namespaces answered 500. An orderly stop took 93 s.

## Cause

The claim resumes from the follower's memory, and so never reads that slot. A check in the background copied an entry that had lost one key, and passed over one that had lost both.

## Fix

The tail keeps the few fields of an entry that it lacked, so the entry can be encoded again. In the tests the bytes are the very same. After a takeover or a handover by a follower, the first write, or the first
answer to a resend, waits until every inherited entry is known to have a key, and those that have none are stored again. With no write, that is done after 5 s. The first two tests failed without it.

The PUT is that of the old owner, only late, which `mirror.pml` already allows at any time. An entry that cannot be made again ends the tenure, so that the next claim reports it and nothing is acknowledged on top.
That is so for one from before entries said whose they are, which the head knows by its checksum.

Other ways were weighed:

- **Refusing at once** throws the last copy away.
- **Keeping each entry's bytes** adds the whole log to every replica's memory.
- **Looking in the claim** makes queries wait, which need no key.
- **A read of each entry** was the first form. By arithmetic, five tails of 700 entries would hold writes for 27 s under a limit of 130 requests a second. So a tail of over 64 is listed
  meanwhile, and only what the listing has not shown is read. A listing that fails or hides keys only saves less.

## Cost

A follower's first write reads one byte of each inherited entry, beside its own PUTs. That adds no round trip for up to 64 entries, and at most the time of a listing for each thousand more.
Each entry in a tail takes about 50 bytes more, and keeps its schema if it changed that, which the backlog already counts.
