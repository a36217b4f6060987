# One round trip again: marks at the sponsors

## The problem

A write took 442 ms at the median and 573 at the p99, against targets of 230 and 300. After its [two keys](two-keys.md) it waited for a swap of the floor, so that the loss of both would be noticed.
Swaps are serial, so under load that was one and a half round trips more.

**The roofline** at 100-200 ms: the slowest of four requests takes 184 ms at the median and 200 at worst. A batch first waits up to 45 ms for its entry, and entries are acknowledged in order. That gives about 210; 250 ms.

## The options

| | p50; p99, ms | PUTs a second | Both keys lost | |
|---|---|--:|---|---|
| The floor after the PUTs | 446-459; 582-598 | 65 | reported | what there was |
| Two keys alone | 223; 262 | 55 | silent for a second | [tried, and undone](bugs/lost_last_entry.md) |
| A *witness*: a third copy of each entry, swapped into one of the process's own keys | 229-246; 266-340 | 81 | repaired | [a prototype](prototypes/witness.patch), for `78f40ed8` |
| **Marks: the roll call tells the sponsors how far the log goes** | [below](#measured) | 55 | reported | chosen |

The first and third rows are from one study, at 4,000 batches a second. The witness also survives the death of every process. But it puts several tenants' rows in one object, which erasure must then chase, and every reader of a floor must read it too.
Its prototype has 530 lines, and its author expected twice that. The marks have about 900, so they are hardly smaller. But they add no stored form, no request for a rewritten key, and nothing that erasure must find.

## Decisions

- **A table of 1,024 places, and numbered changes.** To send every open mark with every call would be 20 KB a call with 200 busy namespaces. A sponsor's yes says how far it has been told, so a call carries only what has changed, and a query's is the old message.
  A map by name was dropped on paper: a sponsor that is seldom called would keep marks whose settling its node has forgotten. A low-water mark fails with one stuck floor.
- **A word always brings its marks.** To raise the floors first would add three round trips to the takeover of a busy namespace. The claim records its mark in the head instead, for nothing. Only the *roster's* record waits for the floors, since that is all a later claimant has.
- **A claim checks the floor that it reads beside its swap.** Its first read comes before the fence, and a sponsor may raise the floor and be struck in between. That read existed, so this costs nothing.
- **No floor is raised once the head has been claimed.** A mark travels *with* the proof, so one sponsor can hold that of a deposed owner's late entry, in place of lost seals. The floor would then refuse the true head.
- **New sponsors are told before they are named.** Otherwise a node that replaces one holder leaves the other outside some fence. To wait for the floors would do too, but one stuck floor would then keep a node's sponsors from ever changing.
- **Evidence first asks for words.** Evidence of one dead holder and the word of the third sponsor make a fence that leaves the live holder out.
- **Settled marks stay until their place is wanted.** So a follower can ask beside its read of the floor, and not before it. It also notices a copy of the bucket that is current but for the last writes.
- **The floor is swapped every 0.7 s,** which is a second less two round trips. A write waits only until the floor is under a second behind again, and not for its own entry.
- **The check is not repeated after a hedge.** That gave an earlier prototype a p99 of 400-427 ms. It is repeated after a pause, or PUTs of over a second.

## What failed

- **Reading back the floor in place of the previous entry.** With the pulse alone, a copy that lacks the last write passes. The first draft read the entry only while the floor lacked it. But the floor's late swap lands on the copy, and vouches for an entry that is not there.
  That was also the cause of an expected failure. The entry is now read for as long as it is unindexed.
- **Choosing the floor, and then waiting for a store that takes one write a second.** Each floor was a second old when it landed, so every write found it late and waited again. The keeper now waits first.
- **A first model with a state for each holder's swap** did not finish. A holder now forgets its mark as soon as it may, which is the worst case.
- **The first test of a follower's question** passed with the question left out, since another entry was in doubt. The planted bug showed that.

## Measured

Everything shared three cores, on a machine whose load average was about 85. The bucket took 100-200 ms. Neither build had LTO. **The headline itself was not run.**

| `freshet bench` | Before: p50; p99, ms | After |
|---|---|---|
| `writes --write-rate 1000 --dimensions 768`, three runs each in turn | 451-459; 590-614 | **221-223; 260-274** |
| `writes --write-rate 500`, with 1% of requests taking a second | 451; 729 | 223; **459**, and 541 with an earlier draft |

So the target of 450 ms with slow requests is **missed**. A hedge goes after 200 ms and takes up to 200 more, a batch waits up to 45 for its entry, and about one write in six is behind some hedge. That leaves no room.

| `spread-writes --scale 0.25`, one run each | Before: p50; p99 | PUTs; GETs a second | Dollars a month | After | PUTs; GETs | Dollars |
|---|---|---|--:|---|---|--:|
| One namespace | 438; 582 | 60; 78 | 874 | 217; 252 | 55; 100 | 829 |
| 5 | 459; 631 | 146; 133 | 2,058 | 244; 377 | 122; 190 | 1,807 |
| 50 | 565; 1,049 | 316; 330 | 4,502 | 401; 893 | 290; 460 | 4,298 |

**The bill falls by only 5-12%.** Two keys are most of it, and a floor that follows within a second saves little where entries are half a second apart.
A lone write still takes eight PUTs: a marker, two keys, a floor, a segment, its receipts, the head and a floor again. The last floor must come before the log is collected, so it was left.

**The cause of the p99 of 1.3-1.8 s at 768 dimensions was not found.** The emulator syncs each body of 1 MiB or more, which was the first suspect. But with entries of 1.4 MB, the p99 was 328 ms with the bucket on a drive, and 307 in memory.

A long tail came only with a large namespace that was being merged, in `hot-768 --query-rate 20 --write-rate 500 --rows-per-batch 10`. That load takes all of the three cores, so these runs show little:

| Build | p50; p99, ms |
|---|---|
| Before | 479; 877 |
| An early draft of the marks alone | 248; 487 |
| The marks, with that hour's other changes | 356, with 2% refused for a full backlog; then 250; 2,130 |

In the last run, writes and queries were slow for about five seconds, and it was not traced. Repeat it on cores that are not full.

## Checks

| | |
|---|---|
| [`marks.pml`](../model/README.md#marks), one write | It holds in 0.3 million states, 7.1 million with a change of sponsors, 10.2 million with any quorum, and 1.9 million with a follower. All 13 planted mistakes are found. A search with two writes and a follower did not finish |
| Seeds 72,000,000-72,000,399 | All pass. In 19 claims the floor lacked an applied entry, and only the mark showed it |
| Seeds from 71,000,000, on a draft | None failed in 90 minutes of CPU. The run was stopped, so they were not counted |
| Planted bugs | Four were seen to fail their stories. `claim-ignores-mark` got past the seeds of 200 s, and has been given a story. Neither that story nor the one of `probe-asks-no-sponsor` has been run with its bug |

## What is given back

Each needs a broken assumption.

- The store loses both keys of an entry, and within that second its owner is lost with a quorum of its sponsors. In a cluster of two, that is one sponsor. One that can reach neither the bucket nor any claimant counts as lost.
- A write is in flight, for under a second, when its endpoint is switched to a copy.

[The tests that changed](retired-tests/marks.md) are listed apart.
