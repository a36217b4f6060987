# A visit to an idle namespace

A lawyer opens an idle matter, searches it a few times and uploads a contract. [Cold opens](cold-opens.md) had been tuned for one vector query.
A hybrid one ran its two searches in turn, and waited for its keywords' lists as well. Every look paid four PUTs, and a creation five round trips.

## Measured

`freshet bench visit --seed 1`, on generated rows of 626 MB and a bucket of 100-200 ms. The machine's load average was 60-250, so trust the counts more than the times.
"Before" is one round of an optimised build, and "after" two rounds of a development build, whose segments also had finer codes. A round of many reads takes 200 ms, not 150.

| | Before | After | Round trips after |
|---|--:|--:|---|
| First query, on a node that remembers nothing | 1,040 ms | 627, 733 | 3 |
| On one that remembers the head | 957 | 591, 613 | 2 in an optimised build's log; see below |
| The next ten | 385-799, nine times | 212-623 two or three times, then under 10 | 1 |
| Upload to an open namespace | 321 | 169, 338 | 1, in simulation |
| To an idle one, which has receipts | 758 | 565, 580 | 3, likewise |
| To a new one | 893 | 569, 580 | 3, likewise |
| Deletion of an idle one | 1,310 | 743, 910 | 5, likewise |
| The nodes' requests; bytes, in matters | 1,268; 1.10 | at most 769; 1.07 | |

**The target of 700 requests is missed.** The download alone is 300 of 2 MiB. An earlier run, which still counted rent in queries and not in requests, made 2,051 and read 1.18 matters.
The other changes were not measured one by one.

**The development build's single query made PUTs,** where the optimised one made none. Probably its search outlasted its 4 ms on a network thread, and the restart counted as a second query.

## Decisions

- **Only a remembered head is answered without a claim.** Any closed head could be. But a claim is how a namespace that kills nodes comes to be set aside, and a process that has released a head has survived it.
- **The query shares an ordinary opening's read of the head.** With a read of its own, as in the prototype, a wrong guess costs a round trip, and a second query races its own claim.
- **Remembered heads do not spare a write its read.** Its swap could succeed on a head that was rolled back to the remembered one, before the floor had been asked.
- **Only a name's first creation is quick.** A deleted name has an older floor that says so. Put back, that would hide the creation from the list call: `BUG_RECREATION_AHEAD_OF_HEAD` in [the model](../model/cold.pml).
  Saying "exists" in the claim instead would leave an empty namespace behind a failed write.
- **A query with keywords reads the whole index with the claim,** 84 MB here. The cache would fetch it a moment later anyway. Leaving the positions out needs their ranges in the head.
- **One of many namespaces is read whole only up to 4 MiB,** not 64. That is aimed at [the 3 s of 50 cold ones](partial-answers.md#figures), and **has not been measured**.
- **A deletion still takes five:** the head, the claim, the receipts, the head and the floor. Fewer would need receipts inside the head.

## Wrong at first

The floor of a new name had the size of a deleted one's, which the list call skips unread. And followers refused to probe for a second after a creation, since the floor lagged behind the head. Staged tests found both; the model, which has neither sizes nor followers, could not.

## Later: a visit read its matter twice

[Standby copies](standby-copies.md) came after those runs, and began after requests in ten different seconds. A visit has twelve. So another node downloaded the matter too, for 20 s after the lawyer had gone.

| `freshet bench visit --seed 1` | Requests | Bytes, in matters |
|---|--:|--:|
| `78d26876`, the higher of two rounds. A quiet machine gave 967 | 1,028 | 2.01 |
| With both changes below, the median of three | **548** | **1.01** |

Both targets are met. The changes were not run apart, but the copy was about 310 requests, and the larger parts save about 130 by arithmetic.

- **Until it has had 30 seconds of use, a copy needs the queries that would pay for eight downloads.** That is about 70 here. Waiting 30 s in every case would also delay the copies of busy namespaces, which need them most.
  A matter of under about 80 MB is still copied for such a visit, and any matter for a long one.
- **Downloads have parts of 4 MiB,** if eight fit both the window and the memory for downloads. Slow links and small nodes keep 2 MiB, and so do queries, which wait for their slowest part.
  The rent stays at one request for 2 MiB, since a download also costs CPU and room.

In those three rounds, at a load average of 150, 17 of the 30 later queries took one round trip (203-322 ms) and nine less. Four took 561-835 ms, probably behind the download, which ran just then. So "one at most" is **missed** once or twice in a visit.

**GETs for a top 10** on 30,000 real rows are 15.6 without a filter, 19-20 at 10% and 22-24 at 1%. The mean of all 17 filters is 20.6, against a target of 20.
A [first wave](refinements.md) at 0.25 and not 0.35 gives 19.5, but then 4.4% of the queries take a second round trip, and not 1.6%. One GET is not worth that, so it stays.
