# Restore points, undo and legal holds

## The problem

A review found that one call deleted a namespace for good within 31 s, that nothing could say what a search had returned last Tuesday, and that a legal hold took two calls and a full copy.
Two mechanisms already kept objects for copies: *holds* in the memory of every node that had owned the source, and *spares* in the head. Undo and backups would have made four.

## One list in the head

A head and its log already are a restore point, for every commit stamp from that of its contents on. So a point is only an old head's contents and a list of log runs, and it is taken by the swap that would let them go.

| Option | Why not |
|---|---|
| An object that describes each point, as the review proposed | One more PUT before each such swap, and a new kind of object. The head must still list the parts, since `Head::needs` does no I/O |
| Take a copy's point when it begins | Each of a burst of branches of a busy source would need a swap of its own. Taken late, an idle source needs none |
| Keep every head for the retention | Every fold and merge stays: about [11 times the log](purging.md), and some 100,000 points a week |
| Keep one base and the whole log | The base pins deleted rows for up to twice the retention, and a restore indexes a week again |
| **Points that grow** | Chosen. A point takes in the next one's log until it spans a sixteenth of the retention, or 256 MB. Past 64 points the two smallest neighbours are joined |

Those options were weighed by arithmetic, and not built. Two wrong guesses were caught on paper:

- A head's segments are *not* the state at its position. Its schema, and what merges have dropped, may be as late as the last applied entry. So a point is valid only from its contents' `updated_at`.
- Expiry cannot go by commit stamps, since one clock that was a year ahead would keep deleted rows for a year. A point has a second date, which is brought back to the present as purging's are.

A third showed in review of the publisher: a segment can now come back after a deletion with other rows hidden. So a merge or a checkpoint is dropped if the contents were replaced while it ran.

The time for `undelete` comes out of the deadline. A row that had waited for nearly all of its time would otherwise gain 15 minutes from its namespace's deletion, so overdue rows shorten that time.

## Legal holds

| Option | Time | Cost |
|---|---|---|
| Copy, with `read_only` in the same swap | grows with the size: each byte is copied and read back | none |
| A flag on the source that stops its history from expiring | one swap | the held state cannot be queried, and the source can never be purged |
| Share segments for good | constant | erasing one namespace would depend on another |
| **Borrow, then copy** | nearly constant | chosen: a `lender` in a segment's line, and a loan in the source's head |

A copy's record may lapse on silence, since the copy can begin again. A loan may not, since it backs acknowledged data. It ends only when the borrower's head shows that it names none of the segments and never will.
The terms make that provable: an epoch, a generation, and an age 20 s ahead, at which the borrower swaps its head if nothing else has.

## Copies in the background

They are deferred changes that a node fetches for its client. A token stops beginning changes after four minutes, because its receipt may expire. Later attempts only join the staging that is under way, and the head remembers the success.
A guard by the destination's generation was rejected: a copy that had been refused could have been made by a poll an hour later.

## Measured

Two nodes, a bucket of 100-200 ms, rows of 768 dimensions. One run each, of a debug build on a busy machine.

| Seconds | 1,000 rows | 100,000 rows |
|---|--:|--:|
| Copy | 1.8 | 5.4 |
| Legal hold | 1.4 | 1.7 |
| …until it has its own segments, afterwards | 0.9 | 4.6 |
| Branch `as_of` | 2.0 | 8.5 |
| Delete | 0.4 | 0.4 |
| Undelete | 0.3 | 0.5 |

Queries run no new code. A commit gains one comparison, and no request. Of the counted costs only a namespace's first write moved, by 3% of its allocated bytes. The headline's CPU was not measured.

One seed in five has clients that go back in time. Seeds 0 to 599 passed, with 268 branches `as_of`, 203 legal holds and 117 deletions undone. Eight planted bugs were each caught within 100 seeds.
With the commit under two keys, 365 of the first 375 seeds from 4,500,000 passed. Nine sent these calls before `format-6` was on, and were rightly refused, so such runs now leave them out.
Seed 4,500,025, which had no such client, got a 500 that called its head or floor foreign. An undelete that a purge overtakes is covered by a staged story, and by no planted bug.

One of the eight, a loan that ends as soon as it is taken up, was later not caught by a search of most of the 2,000 fixed seeds. It was taken off the list, so only staged stories guard that rule.

The Promela models are unchanged, since no rule of claiming, sealing or following changed. Loans are checked only by the simulation.

## For backups

[What was built](backups.md) differs from this plan. A backup needs no new format. An idle namespace's head is its own point: read it, copy what it names, and read it again. For a busy one, record a copy whose generation no head can pass, and renew it.
What to store for each namespace is a `Past`, and segments have ids that outlast copying, which makes a second backup incremental.

## Stamps in replies are not always in order
Two of 12,000 fresh seeds failed because a later reply had an earlier stamp, with the same rows. A follower had answered beside entries in doubt that changed nothing, and truthfully named the state that it had searched.
It cannot name the doubtful entry instead, since the owner may not have applied that yet. It could refuse, but to answer through a takeover is a promise, and the order of *replies'* stamps never was.
The check was loosened at first, which was a mistake: such a reply now [gives no stamp](bugs/stamp_goes_back.md).
