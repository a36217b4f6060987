# Fencing

## The problem

An owner can be paused or cut off for any length of time, be replaced, and come back believing that nothing has
happened. It must then neither acknowledge a write that its successor lacks, nor answer from old state. Failure
detection cannot help, since it may always be wrong.

## The choice

Two separate fences, because they need different things.

- **Writes are fenced by a seal**, with no clock. Log entries are put-if-absent into numbered slots. A successor
  reads to the first empty slot and puts a seal there. The old owner acknowledges strictly in slot order, so
  nothing at or beyond the seal is ever acknowledged.
- **Reads are fenced by the quarantine**, which outlasts the old owner's lease ([freshness](freshness.md)).

| Option for writes | Cost of a commit | Why not |
|---|---|---|
| Swap the head on every commit | one round trip, strictly one at a time | No pipelining; and some stores allow one write a second to a key. |
| PUT the entry, then check that the head still names us | two round trips | Doubles write latency. |
| Trust the lease for writes too | one round trip | Durability would then rest on clocks. |
| **Put-if-absent slots, ended by a seal** | one round trip, many in flight | |

These were settled by argument and by [the model](../model/ownership.pml), not by measurement. The price is that
seals can never be deleted: 32 bytes for each takeover.

## What writing the code turned up

**A seal in our slot does not prove that our entry was lost.** The natural reading of "someone else's bytes are in my
slot" is "not saved, safe to resend elsewhere". But our entry may have landed with its reply lost, been replayed by
a successor, indexed and collected; and a *slower* would-be successor, still replaying an old head, then finds the
slot empty and seals it. So a fenced write is reported as unknown, never as refused.

**The end of the log looks like a lost object.** Both are an empty slot, and sealing a lost slot would cut the log
short for good. Each entry therefore records how far the log was committed when it was sent. An empty slot below
that mark is damage, and the namespace answers with an error instead of with less data. Losing the very last
entries of an unsealed log cannot be told from their never having been written; that much rests on the bucket.

**A damaged namespace must still be deletable.** If a failed open simply gave up, every request would claim a new
epoch and leave another to seal, and the user would have no way out. A replay now carries on past damage, seals, and
opens the namespace in a state where everything but deletion fails. It is released after ten seconds, so restoring
the object repairs it.

**Deletion does not need a new epoch.** The first design had it release the namespace and move the head to the next
epoch. But an owner swapping in an empty head positioned at the end of its log is exactly a publish, of an index
that happens to be empty. The epoch stays open and is sealed like any other, the model already covers it, the owner
knows every object to collect without a listing, and re-creation takes two round trips instead of four. A copy ends
with the same swap.

**Creation writes the log first and the head second.** Listing goes by the head, so the head must be swapped before
the acknowledgment. Swapping it first, or beside the entry, would save a round trip, but a crash in between would
leave an empty namespace made by a write that was never applied. A successor that replays a first entry finishes the
job before it serves.

**Listing reads no heads.** Deleted namespaces keep their heads, so a page of 1,000 keys could need 1,000 reads. A
head is padded so that its size is even exactly when the namespace exists, and the listing already has the size.
Seals are told from entries the same way.
