# A commit in one round trip: two keys for each slot

## The problem

A write took two to three round trips under load, 425 ms at the median, and a lone write four. The first version had taken one.
The second trip came with the handling of a bucket that loses objects. After its PUT, an entry waited for a swap of the floor, so that its loss would be noticed, and for a read of the roster, in case a seal was lost.
That swap also rewrote one key for each commit, which Google's store and R2 allow once a second. And a lost entry was noticed, but stayed lost.

## The options

| | p50; p99, ms | One lost object | |
|---|---|---|---|
| One PUT, as in the first version | 187 | can lose a write unnoticed | |
| One PUT, then the floor and the roster | 408-417; 541-576 | a 500 until it is put back | |
| **Two PUTs side by side, then a roll call** | 214-215; 251-252 | repaired | chosen |
| The same without the roll call | 212-215; 251-252 | repaired | Two lost seals would let a replaced owner acknowledge a write. |

The last three rows are a prototype's, at 200 batches a second. Heads are not mirrored: two different heads of one revision would be a normal end of a race, and a model of that lost a change after one rollback.

## Decisions

- **The mirror lies inside the log's folder.** The prototype had a folder at the top, so that no one mistake would delete both keys. But then every sweep, purge, census and `verify` needs a second listing, and forgetting one leaves deleted rows behind.
  Now both keys parse as one `Part::Log`, so holds, copies and a head's needs know nothing of mirrors. Deleting the whole folder loses both keys, and is reported as before.
- **The head says where mirroring begins.** Going by the roster would be wrong: a successor with an older roster would read one key, after the owner had relied on two. A claim swaps the very head that its predecessor saved, so it cannot miss that.
  An open namespace switches at its next fold, with no new epoch.
- **Recorded ends are a flag on `log_ends`.** The prototype inferred them from the claims, so every claim of an open log paid one more swap. An owner that leaves in good order has settled every entry, and records its own end. Only a takeover pays.
- **A replay downloads each entry once.** It reads 129 bytes of the mirror beside it, which tell an entry from a seal or from nothing. The prototype's two downloads would double the time of a takeover on a full link.
- **A follower does not know which epochs are mirrored.** Its head may be too old to say. So it crosses any seal, and holds the result against the ends in a head that it reads afterwards.
  Stopping at a single seal would have needed that knowledge, and would not have dealt with a late entry in place of a lost seal.
- **Without sponsors, the store is checked after the PUTs.** Such a node needs a second trip for the roster anyway, so it keeps the stricter order for nothing.
- **The check is repeated if a resend won, the process was paused, or the PUTs took over a second.** Repeating it after every hedge gave the prototype a p99 of 400-427 ms.
- **Beside the PUTs, the owner reads its previous entry, or the floor once that covers it.** The prototype read nothing once the entry was folded, and so would have acknowledged a lone write on a copy that had only the pulse up to date.

## Measured

`freshet bench writes --seconds 20`, on 32 cores whose load average was over 100. The new figures are a development build's, and the old an optimised one's.

| Batches a second | Before: p50; p99, ms | After | GETs; PUTs a second, before | After |
|---|---|---|---|---|
| 4,000 | 434; 573 | 223; 262, and in another run 231; 356 | 260; 41 | 129; 55 |
| 400 | | 213; 250 | | 108; 52 |

**The target of 220; 270 is not shown to be met at 4,000.** Repeat that on a quiet machine. At 100-200 ms, the slowest of four requests takes 184 ms at the median, and a batch first waits 22 ms for its entry.

A lone write to an open namespace went from four round trips to one. One each was saved by the marker beside the PUTs, by sending on the strength of the last routine read of the roster, and by the mirror.
A claim now reads the floor beside its swap, which saves a first write one more. A write to an idle namespace takes three, where it took six. A creation still takes five, where it took eight: the head, the claim, the entry, the head again, and its floor.

With one write a second allowed to a key, twenty writes in a row took 107 ms at the median, where they took 1,425. They met 12 refusals of the head and the floor, in place of 126. The checks at start-up meet about 70 more, since they race on one key by design.

It costs a second PUT of every entry's bytes, twice the GETs in a replay, and one more round trip in a takeover.

## What is given back

Each needs a broken assumption, but loses data. So [a commit waits for the floor again](bugs/lost_last_entry.md), and checks the store beside that. The two keys stay.

- [Both keys of the last entry are lost](bugs/lost_last_entry.md), and its owner died before the floor followed.
- [The endpoint is switched to a copy](bugs/endpoint_leads_to_copy.md) after the read of the pulse has arrived, and before either PUT has.

## What the model found

The first draft of the follower's rule let a probe stop *at* a recorded end. With both seals gone, it then missed the next owner's writes until the floor showed them. A probe that stops there now looks again, past that end.

| Search of `mirror.pml` | States |
|---|--:|
| Three owners, two writes, one loss; with a wrong fence | 2.0 million; 2.1 million |
| With handovers, creation and an upgrade | 3.4 million |
| With handovers and a follower, one write | 5.7 million |
| Four lost seals | 7.0 million |

All 18 planted mistakes are found. Five of them show only with a wrong fence, or are hunted there, since the roll call covers for them.

## Seeds

The simulation loses, damages and delays single keys, loses both seals, and in one seed of eight turns the feature on under load. Only staged stories lose both keys of an entry, since that must give errors.
Each of its nine new planted bugs is caught, the rarest at seed 419. One old one, `probe-head-against-last-slot`, seemed hidden by the check of recorded ends, which it now switches off too.

| Seeds | Build | Failed |
|---|---|---|
| 0-999 | the first | none |
| 43,000,000-43,000,999 | the same | 43,000,349, by [a floor beyond the recorded end](bugs/floor_beyond_recorded_end.md). One more was said to hang on a starved machine, and then passed. |
| 43,010,000-43,011,999 | with the floor read beside the claim, before that fix | none |
