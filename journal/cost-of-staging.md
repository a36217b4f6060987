# What staging costs, and a batch's CPU once more

## The problem

Every call of a current SDK is [deferred](one-rule-for-resends.md), which was measured at 43% more CPU, against an aim of 10%. And a batch of 2.5 rows was to take half of its 450 µs. **Both aims were missed.**

## The profile

These are of the release build of `580df82a`, under `freshet bench writes --nodes 3 --indexers 1`, with and without the new `--deferred`. Everything shared four cores with compilers. Each is one run of 8 s.

| The nodes' µs a batch, at 4,000 a second | Counted | Deferred |
|---|--:|--:|
| Network threads: the kernel | 52 | 64 |
| Network threads: HTTP, routing, parsing, binding and replies | 140 | 177 |
| The sequencer, and requests to the bucket | 59 | 72 |
| Encoding, the tail and hiding rows, on owner and follower | 43 | 58 |
| The benchmark's own queries, and the cache | 38 | 32 |
| **All** | **331** | **405** |

That is 22% more. But the deferred run was full, so its messages shared their system calls: it fell behind, to a median of 3.9 s, as did two more at that rate. [It had too few cores](#the-limit).
At 2,000 a second, a later build without link-time optimisation took 0.82 cores and 223 ms for counted writes, and 1.15 and 248 for deferred ones. That is 40%, as before.
Sealing and opening the token take about 6 µs, and holding the body 4. The rest is the second request and the offer.

**Of the 450 µs, about 60 was the system zeroing pages** while the heap first grew. It fell to 14 after a warm-up of 15 s. No other function of ours takes 1.5%.

## The limit

These are of `02939273`, with the generator, the bucket and all nodes on six cores of a machine whose load was 40-80.

**No thread or lock stops 4,000 deferred batches a second.** Even the unoptimised build held that rate for 390 s, with no miss and a median of 231 ms. It took 2.9 cores in all, which
the earlier runs did not have. That their median stood at 3.9 s fits the generator's own limits: 4,000 writes in flight, and five seconds' wait for a place.

**A bound lay just above that rate, and only a run of minutes meets it.** A deferred write's receipt is a key's, and was held with room for three lists of ids, a refusal and the request's hash.
A namespace's 256 MiB were full at about 1.4 million, which is 4,200 a second. The usual answer is four small numbers, and is now held as such, in 72 bytes with its key. Nothing stored has changed.

| 7,000 deferred batches a second for 245 s, one run each | Missed | p50; p99, ms | The largest node, MiB |
|---|--:|--:|--:|
| Before | **All from about 200 s on**, with 429s | | 1,565 |
| After | 0 | 223; 266 | 1,200 |

    freshet bench writes --nodes 3 --indexers 1 --deferred --write-rate 7000 --rows-per-batch 1 --dimensions 16 --seconds 245

The second build also gathered its offers. By their size, there is now room for 11,000 a second. Clients' own keys still have the earlier bound.

## Gathering offers

These are profiles of 30 s of the release build, under `freshet bench headline --rows 600000 --largest 400000 --namespaces 200 --query-rate 200`. They include its 400 queries and probes a second.

| µs a batch, one run each | Counted | Deferred |
|---|--:|--:|
| Network threads: our code | 144 | 201 |
| Network threads: the kernel | 89 | 130 |
| The sequencer, and requests to the bucket | 123 | 121 |
| Indexers | 87 | 85 |
| **All** | **527** | **617** |

So deferring costs about 100 µs, or 0.4 cores, all on the network threads. By a call graph of a deferred run, writes to peers' links take 47 µs, sleeping and waking 35, parsing 20, the token 20 and binding 10.
Forwards and replies already leave in groups, but each offer travels alone. So [a patch](prototypes/gathered-offers.patch) has a node's offers leave every 5 ms.
It also skips the look for a hang-up before a POST that is sure to be deferred, which is two system calls.

| In turns | Nodes' cores | Network threads, with the sequencer, the bucket and the write lane's own code as 1 | A write's p50, ms |
|---|--:|--:|--:|
| Before | 2.43; 2.43; 2.31 | 3.31; 3.22; 3.24 | 229; 233; 227 |
| Gathered | 2.21; 2.37; 2.60 | 3.16; 3.08; 3.15 | 233; 236; 246 |

**It lost.** The guess was 45 µs. It saves about 15, which whole runs do not show, and adds at least 3 ms to a write whose target is 230.

**Zeroing pages was a false lead, again.** It took 53 µs a batch on the indexers in one profile of 10 s, and 3 in one of 30 s.

## No cheaper form is as safe

A form that applies some first attempt at once must later tell its copy from a new call with the same bytes. These were tried on paper, beyond [the earlier three](one-rule-for-resends.md#its-cost).

| Form | Why not |
|---|---|
| Set a new cookie in each reply, so that a new call differs from a copy | Only Python keeps cookies. Two threads' calls have the same one, and a resend may have a newer one |
| Hold the body on one node, and let the SDK's own retry run if that is lost | It never runs. Python's fetch begins after its loop of retries has ended, and a fetched error is raised as it is |
| Store the body in the bucket before the 202 | It is the only form that survives the death of every process, and it doubles a write's time |

Holding a forwarded write or an offer back for a few milliseconds, so that several share a system call, might save 15 µs. It was [built for offers, and lost](#gathering-offers).

## Lost bodies

[A check](promises-with-marks.md) lost 8 bodies of 1,905 when several nodes failed. Some holders had only been evicted, in a pause or a partition, and still had them. Nobody asked.
A fetch now calls an evicted holder at its last address, for a minute, and the process answers for its earlier incarnations. While that address is silent the fetch is tried again.
On real processes, two nodes of six were paused for 13 s between 30 calls' 202s and their fetches. Seven calls failed before, and **two still did.**
The fetch took a call that was not delivered for proof that the process had ended. [It is none](bugs/failed_call_loses_body.md), and now counts as silence.
In a sharper run, two of six nodes took 150 calls to as many namespaces, and were then paused for 13 s. Twice 29 calls failed before, and none in one run after.
**A call still fails if both processes end,** so that checker still fails in runs that kill or stop them all. It was not run again.

## Two changes to a batch's path

| Change | Gain |
|---|---|
| The tail's map of latest changes is a few sorted runs, in place of [a persistent B-tree](hiding-rows.md) that copied a node for nearly every id | 5.5 and 7.4 µs in two profiles, against 9.9 and 8.5. A dependency goes |
| Each span of receipts has a set of 32-bit prints, which a look-up asks before the span's trees | **Not measured.** A deferred write makes three look-ups in each of ten spans, but no benchmark runs for long enough to fill more than one |

Whole runs differed by far more than either. A row is still copied twice on its way to the log, which takes about 10 µs a batch.
