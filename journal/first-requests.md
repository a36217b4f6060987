# First requests in two round trips

## The problem

After [the work on visits](idle-visits.md), a first query took three round trips on a node that remembered nothing, and so did a first upload and a creation.
Each began by reading the head, which it then swapped. For two hours after a full stop each also waited for a listing of its namespace, which takes ten.

| Act | Before | Now |
|---|---|---|
| First query | head, floor, name; claim, index; rows | claim, head, floor, name, index; rows |
| First upload | head, floor, name; claim, receipts; (digest;) keys | claim, head, floor, name, receipts, digest; keys |
| Creation | head, floor, name; claim, note; keys | claim, head, floor, note; keys |
| After a full stop | and a listing | the same as above |

## Measured

`freshet bench visit --seed 1 --rows 20000 --largest 20000 --rounds 3`, which stops all nodes four seconds before each round. The bucket takes 100-200 ms.
"Before" is a release build and "after" a development build, one after the other on three cores of a machine with a load of 100. So trust the counts of `first_requests.rs` more than these times.

| ms, in each round | Before | After |
|---|--:|--:|
| First query, on a node that has just started | 2,000-3,000 | 622, 552, 497 |
| On one that has released the head, which takes two round trips in both | 509, 582, 410 | 491, 583, 463 |
| The next ten | one of 205-209, then under 10 | one of 212-257, then under 15 |
| Upload to an idle namespace | 524, 592, 558 | 413, 397, 392 |
| To a new one | about 2,000 | 427, 426, 395 |
| Deletion of an idle one | 907, 760 | 749, 754, 603 |

The idle upload shows the early claim by itself. The first row and the creation gain most from the inventory.
**The full size, 130,000 rows, was not run,** so whether later queries still wait behind its download is not known.
The first upload to a namespace that a query has opened takes 400 ms in both, probably since it reads the receipts first.

## The early claim

The node swaps the head that it expects, beside the reads that used to come first. If the swap succeeds the guess was right, and if it fails the reads are already there.

[The last page](idle-visits.md#decisions) rejected this, since the swap can succeed on a head that was put back. It can, but all that it leaves is one more old head.
The floor refuses that by its revision or, if the two are equal, by the claim's stamp. `model/guess.pml` finds the second case when the stamp is ignored.
The price is that whoever repairs a lost head may find a blank one in its place, and must overwrite it.

- **The verdict must come before the look at the new epoch's first slot is judged.** That look sets the floor to refuse every head, and a repair would then need the true floor back as well.
- **A creation writes its name's note in place of reading it,** on the condition that there is none. Reading it beside the usual PUT would race. All notes have the same bytes, so a lost reply cannot be settled. The claim is then withdrawn, and the opening begins again the long way.
- **Only a name that the node has not seen in the bucket is guessed to be new.** Guessing so for any unknown name needs no inventory, but every write to a lost head would then put a blank one there.
- **A head that was only read is claimed, and not answered from.** Answering without a claim would save four PUTs. But a namespace that kills whoever opens it would never be counted, and would kill the same node after each restart.
- **Nothing is guessed while the bucket is congested,** since a wrong guess wastes requests and a right one saves none.

**Wrong at first:** my scenario gave three trips for an upload ten minutes after a stop, and two after ten seconds. By then the receipts had become a digest, which a keyed write reads before it is queued.
So every upload with a key to a namespace that had been idle for five minutes to a day had taken four, and no test or benchmark had waited that long. Small digests now come with the claim.

## The inventory

The requests are by arithmetic, for 60,000 namespaces of eight objects on 12 nodes.

| Option | After a full stop | Verdict |
|---|---|---|
| Each node lists the folder of each of its namespaces | 60,000 listings | It cannot clear a name that has lost its head, so creations would still wait |
| **Each node lists all objects, and judges its own namespaces** | 6,500 to 13,000 listings | Chosen. It is the cheaper below 60 nodes or so, and needs no message |
| One node divides the bucket into spans, and the others send their findings on | 550 listings | The best for hundreds of nodes, but needs a coordinator. Not built |

At any other start a node lists only the heads, and reads its own while it has room for them. It does so again five minutes after it has inherited names for good, and never for more than a tenth of its time.
For a million namespaces on 32 nodes, a full stop costs each node at most 18,000 listings and 62,000 reads, which is 12 cents, and takes 15-30 minutes. **That has not been run,** and misses the ten minutes.
With 600 namespaces on three nodes, the simulation counted 1,479 reads of heads and 18 listings in ten minutes, sweeps included.

Heads take a 128th of the memory cache, as before, so a node with 1 GiB of it is ready for about 4,000. Those that it has released displace those that it has only read.

**Namespaces that were open when every process was killed** still name their dead owner, and a takeover needs four trips. They are the likeliest to be asked for. So from two minutes after the start, each node takes its own over and lets them go again.

### Listing in parallel

A million heads take 25 minutes page by page. `Walk` guesses where later pages begin, as [the list call](many-namespaces.md#listing) does, and earns one cut for each full page.
With 16 at a time, 200 pages took 18 to 26 rounds and 234 to 355 requests, for three ways of naming.
At first it began with 16 cuts in hand, and listed a bucket of two pages with 14 requests on each node.
