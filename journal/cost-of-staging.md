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

That is 22% more. But the deferred run was full, so its messages shared their system calls: it fell behind, to a median of 3.9 s, as did two more at that rate. Which thread was the limit was not traced.
At 2,000 a second, a later build without link-time optimisation took 0.82 cores and 223 ms for counted writes, and 1.15 and 248 for deferred ones. That is 40%, as before.
Sealing and opening the token take about 6 µs, and holding the body 4. The rest is the second request and the offer.

**Of the 450 µs, about 60 was the system zeroing pages** while the heap first grew. It fell to 14 after a warm-up of 15 s. No other function of ours takes 1.5%.

## No cheaper form is as safe

A form that applies some first attempt at once must later tell its copy from a new call with the same bytes. These were tried on paper, beyond [the earlier three](one-rule-for-resends.md#its-cost).

| Form | Why not |
|---|---|
| Set a new cookie in each reply, so that a new call differs from a copy | Only Python keeps cookies. Two threads' calls have the same one, and a resend may have a newer one |
| Hold the body on one node, and let the SDK's own retry run if that is lost | It never runs. Python's fetch begins after its loop of retries has ended, and a fetched error is raised as it is |
| Store the body in the bucket before the 202 | It is the only form that survives the death of every process, and it doubles a write's time |

Holding a forwarded write or an offer back for a few milliseconds, so that several share a system call, might save 15 µs. The owner waits for up to 45 ms anyway. It was not built.

## Lost bodies

[A check](promises-with-marks.md) lost 8 bodies of 1,905 when several nodes failed. Some holders had only been evicted, in a pause or a partition, and still had them. Nobody asked.
A fetch now calls an evicted holder at its last address, for a minute, and the process answers for its earlier incarnations. While that address is silent the fetch is tried again.
On real processes, two nodes of six were paused for 13 s between 30 calls' 202s and their fetches. Seven calls failed before, and **two still did.**
The fetch took a call that was not delivered for proof that the process had ended. [It is none](bugs/failed_call_loses_body.md), and now counts as silence.
**A call still fails if both processes end,** so that checker still fails in runs that kill or stop them all. It was not run again.

## Two changes to a batch's path

| Change | Gain |
|---|---|
| The tail's map of latest changes is a few sorted runs, in place of [a persistent B-tree](hiding-rows.md) that copied a node for nearly every id | 5.5 and 7.4 µs in two profiles, against 9.9 and 8.5. A dependency goes |
| Each span of receipts has a set of 32-bit prints, which a look-up asks before the span's trees | **Not measured.** A deferred write makes three look-ups in each of ten spans, but no benchmark runs for long enough to fill more than one |

Whole runs differed by far more than either. A row is still copied twice on its way to the log, which takes about 10 µs a batch.
