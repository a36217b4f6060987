# A store that limits its rate

## The problem
Four nodes with 100 warm namespaces made 362 requests a second. On a bucket that served twice that, one killed node, or ten
seconds at half the usual rate, kept `78f40ed8` down for as long as the load lasted. It then asked for three times what it
was served. A trace of every request showed a loop:

1. An owner is killed, or evicted because its reads of the roster are refused.
2. Its followers probe the log instead, at 70-90 GETs each. Those were 19-50% of all requests, and starved the successor.
3. A takeover reads 62-100 keys of the log. If one of them is refused for 5 s, the claim fails, and leaves one more epoch to
   read. Namespaces reached epoch 12.
4. Retries of commits and lookups were free, and each added a GET.

## What each change gains by itself
From a prototype of `78f40ed8`, with a switch for each. A figure is the seconds from the fault's end until service was whole,
in one run. "Never" is not within 90 s.

| | Kill | Dip, refusing | Dip, queueing |
|---|--:|--:|--:|
| No change | never; 55 | never | never |
| A short replay that keeps what it has read | 0; 0 | 60; never | never |
| An adaptive rate, by priority | 7; 14 | 1; never | 6; 28 |
| No probes while throttled | 1; 0 | 32; 15 | 1; 1 |
| The last two | 0; 0; 0; 0 | 5; 1; 19; 2 | 2; 1; 1; 3 |

Every refusing dip that took over 5 s with a rate had evicted a live node. So all four were built: those three, and no eviction.

## The rate
`rate.rs` learns it and `throttle.rs` spends it. The figures here are on virtual time, and repeat exactly:

    cargo test -p freshet-bucket throttling -- --nocapture

Each process has 100 callers that never rest, for 60 s. The cells are requests asked over requests served.

| Design | 1 process, 100 a second | 4; 700 | 4; 180 | 6; 180 | Shares of the 4 at 180 |
|---|--:|--:|--:|--:|---|
| Cut to what was accepted; learn to bear refusals after 4 s at the least rate | 1.13 | | 1.36 | | 172, 4, 3, 3 |
| Cut to 0.85 of that | 1.08 | | 1.61 | | 86, 70, 10, 15 |
| No learning; a fixed 22% is borne | 1.08 | 1.10 | 1.25 | 1.40 | 145, 12, 11, 10 |
| Requests go in bunches | 1.11 | 1.08 | 1.23 | 1.32 | 66, 46, 33, 27 |
| 25% is borne at first, and 14% under a limit | 1.08 | 1.05 | 1.14 | 1.22 | 61, 51, 32, 26 |
| Only a refusal that follows another counts | 1.08 | 1.17 | 1.19 | 1.29 | 56, 45, 37, 33 |
| **The fifth, with a trial of 45% after 12 s at a low rate** | 1.09 | 1.09 | 1.19 | 1.28 | 59, 44, 47, 20 |

- **Even spacing starves the slow.** A token bucket gives each token to whoever asks next. A process that sends quickly and evenly
  sees 20% refused while the others see nearly all, so they cut and it does not. I had expected additive growth to even that out.
  Bunches 25-75 ms apart did.
- **Learning to bear refusals is contagious.** A starved process concludes that refusals are not of its making, sends more, and
  starves the next. The trial that was kept ends at its first cut, and each further one waits three times as long.
- **Why there is a trial at all.** A store that refuses 15% at random got 45 reads a second from 300 callers without it, and
  1,365 with it. At 20% it is 1,565, and at 30% 927, of 2,000. It costs 0.05 in the last two columns. With 40% a trial, 30% stayed at 16.
- **The bound of 1.2 is missed** when the limit leaves each process only about 30 requests a second for a minute.
- **The rate binds only the folders that were refused,** until the roster is refused too. Otherwise one tenant whose objects always get
  `SlowDown` would hold the whole process at 15 requests a second.
- **Priority is a head start, not a strict order.** A request gives way to more urgent ones for 1, 3 or 6 s. Commits alone can
  exceed the limit, and a takeover would then never end. For the same reason a throttled owner keeps one entry in flight.
- **The budget of resends stays.** It still bounds what is sent to a store that fails or hangs, where there is no rate to learn, and a
  limit would slow the recovery. Under a limit the rate pays for retries in its place, and nothing is hedged.

### Queues
A round is late if its quickest answer took twice the usual time and 250 ms more.

- Counting only the requests sent since the round began saw a queue of 4 s after 5 s, when calls had failed. Now that applies only after a cut.
- Doubling the rate each round overshot 15 times, since a queue shows half a second late. Growth now starts at 2% and stays within
  2.5 times what is answered.
- **One late round was far too little.** On a busy machine the emulator stalled for a second or two, and all six processes cut to
  15 a second. Two in a row were no better. It now takes five, and after a queue that does not recur the rate grows by 40% a round.
- With 800 callers that never rest, the median delay is 318 ms at a limit of 700, and 1.1 s at 180, against 1.1 s and 4.4 s by arithmetic. At 180 it swings, to 5 s.
- A store that turns ten times slower gets 181 reads a second from 300 callers in its first 10 s, and then all 206.

### A second look at the bounds that were missed

**Queues are now kept short under a low limit too.** There were two causes. The cells are the median and the worst delay of four processes at a limit of 180.

| Change | Delay |
|---|--:|
| None | 1.1 s; 5 s |
| For 15 s after a queue, the rate stays within 1.2 times what is answered, and not 2.5 | 510 ms; 5 s |
| That, and no resend of an attempt that hangs while answers come late. Not kept | 530 ms; 5 s |
| That, and under a limit a request that fails after 2 s of silence cuts the rate | 356 ms; 1.6 s |
| **The same after 1 s** | 304 ms; 1.1 s |

The worst came from the first burst. Copies of the attempts that hung made the queue longer than any call lasts, so for 24 s no answer came that could have shown it.
A simpler harness without those copies had shown 1.2 s for the first change alone, and I wrongly believed it.

**Shares are still unequal.** These figures are from that harness, with the real `rate.rs` and `throttle.rs`, and are the worst of two to four seeds. A store's refusals come in runs. Three in a row cut a slow process, and a fast one needs
twenty, so the fast one is never cut, and never bunches its requests. Whatever makes the slow ones more careful, as the bound of 1.2 needs, hands it their share.

| Tried | 6 at 180: asked over served; largest share over least | That ratio for 4 at 700; 16 at 3,000 |
|---|--:|--:|
| As it is | 1.28; 4.7 | 1.9; 7 |
| Bunches twice as far apart | 1.24; 2.2 | 60; 12 |
| That, 8% borne, and growth by the square root while anything is refused | 1.19; 2.4 | 60; 12 |
| Spacing at random, so that all should see the same share refused | 1.28; 4.1 | 1.5; 19 |
| One of the best of about 100 settings of 13 constants. It also loses a seventh of the reads of a store that refuses 10% at random | 1.28; 2.6 | 1.8; 7 |

None was kept. Processes probably have to tell one another their rates, which pings could carry.

### Copies of requests that wait

In [a dip that queues](recoveries.md), real processes asked for 1.39 times what was served. A count by cause, in a second run with 1.18, showed about 450 hedges, resends and their read-backs, and an excess of 460.
Nodes took 2-3 s to see the queue. Indexers, which send five requests a second between jobs, took 4-6 s, and one of them began a job of 420 reads meanwhile.

TCP's RACK takes a packet for lost only once a later one has arrived. The same holds here: if the newest request to be answered came late, and was sent before ours, then ours is in line.
The last column is the worst delay of four processes at a limit of 180, from their twentieth second on, over 16 seeds. Its bound is 1.5 s.

| Design | Requests for 350 reads that queue | Worst delay, s |
|---|--:|--:|
| Before | 655 | 1.0-1.2 |
| No copy of a request that is in line | 408 | 1.0-1.8 |
| That, but only until the rate is cut | 408 | 1.1-2.3 |
| Copies are free only once the request has been overtaken, and otherwise come out of the budget | 448 | 1.2-5 |
| The second and the fourth | 408 | 3.9-5 |
| A round that is 2 s late counts twice | 655 | 1.1-1.2 |
| **The second, and that** | 408 | 1.0-1.3 |
| The second, and a round of 1 s counts twice and one of 2 s three times | 408 | 1.0-3.0 |
| That, and the fourth | 408 | 1.1-1.2 |

I had expected fewer copies to shorten that queue. But copies filled it to the 10 s at which the test's store refuses, and a refusal cuts the rate sooner than lateness does. So lateness had to count for more.
**The first burst of those 800 callers still takes about 20 s to drain,** with any of these designs. The last row was as good as the chosen one, but its two halves each fail alone.

**In an outage** the same free copies cost each node 300-440 requests a second, each on a new connection. After 6 s without any answer they now come out of the budget, which lets 50 a second through.
The reads of the roster find the outage's end anyway, and then all are free again. 400 calls that hang make 123 requests a second, from 405, and end 1.1 s after the outage, from 1.2.

## Cheap takeovers
The floor says how far the log goes. Reading 26 slots beyond it under both keys only guarded against a floor that had gone back
*and* the loss of both keys of some entries.

| Evidence against an old floor | Keys of an idle log | Why |
|---|--:|---|
| 26 slots, as before | 62 | |
| None | 4 | One lost entry beside an old floor would pass |
| The claim's listing, always | 4 | It takes ten round trips, which every takeover would wait for |
| **Two slots, and 26 if either is filled or there is no floor. After a full stop, the listing** | **8** | |

After a full stop, requests already waited for that listing. The seal now waits too, which adds two round trips there, and any
run of lost entries is noticed, where 26 was the limit. Sweeps look 26 ahead instead: with the wait, the purge behind 400 other
namespaces missed its test's limit. So did the deletion of a damaged namespace, while each of its reopenings waited. **One case is weaker:** a floor goes back under a running cluster, and 3 to 26
entries in a row lose both keys. The successor then serves without them, and its sweep reports it, as for longer runs before.

A claim that fails before it has served goes on with its epoch at the next attempt. `ownership.pml` holds with that, and breaks if
an epoch that was served is taken up again. It already sealed at the first empty slot, as `floor.pml` does, so the shorter look changes no model.
A call that is refused or held now gets up to 25 s more, so an opening keeps what it has read.

**A probe is cheaper, but not as cheap:** about 40 GETs, from 70. It no longer looks into an epoch that has not begun. The other 26 are
what `a_follower_notices_a_run_of_lost_entries` needs, since a follower has no listing to wait for. With a takeover's two
slots a probe would make about 15, and give up that guard.

## Runs of real processes
Four nodes with one thread each and two indexers, in a debug build, on five cores. Each second there are 400 queries to 100
namespaces and 200 writes. A proxy limits the bucket to twice the usual rate. The trigger is a node that is killed for 10 s, or 10 s at
half the usual rate. "All" is every process killed, with no limit. A figure is the seconds from the fault's end until twelve good seconds in a row began. Builds ran on
the same cores, and the load is that of the whole machine, which has 32. No answer was wrong in any run.

| Build | Load | Kill | Dip, refusing | Dip, queueing | All | Asked over served, in the trigger |
|---|--:|--:|--:|--:|--:|---|
| The rate, with the old takeover | 66 | 0 | 0 | 0 | **46** | 1.07; 1.17; 1.12 |
| Cheap takeovers; two late rounds make a queue | 52-81 | 5 | **never** | not run | **23** | 1.19; 1.11 |
| Five late rounds; fills wait behind queries | 50-107 | 8 | **never** | not run | **57** | 1.17; 1.18 |
| Fills rank with openings; a queue cuts to 0.8 | 53-108 | 0 | 2 | 5 | 20 | 1.05; 1.14; **1.88** |
| The same | 68-72 | 7 | 0 | 4 | **24** | 1.06; 1.15; **1.66** |
| The same | 87-93 | 0 | 6 | **22** | **21** | 1.06; **1.22**; **2.88** |
| **Probes stop as a queue forms; a deeper cut if it stays** | 44-50 | 0 | 0 | 2 | not run | 1.06; 1.16; 1.20 |

In the first two, "All" took the test's own proxy, short of CPU, for a queue. In the second, the dip's recovery failed on queries of over
150 ms while nothing was throttled, and the client itself lagged by 1.5 s. Later runs had priority on their cores.

The third found **a loop of the throttle's own making.** I had ranked fills of the cache as background work. Each new segment then came 5 s late,
queries read their records from the bucket meanwhile, 600 a second, and that kept the rate bound for as long as the load lasted. Fills
now rank with openings. It also showed that, under a limit, each two late rounds of noise cut the rate to 0.44. A queue now cuts to 0.8,
and two late rounds are enough only within 15 s of the last queue.

The milder answer to a queue cost much during a queueing dip: the cluster asked for 1.7-2.9 times what was served, and in one run
refused queries for 9 s, where the first build kept them all.
Most of that excess was GETs of namespaces, probably probes made before the queue was recognised. So probes now stop after two late rounds, and a queue that
recurs or keeps growing cuts to 0.55. That build has had one run.

**What is missed.** A full restart takes 20-24 s, of which starting and fencing take about 11.
[Under a limit](bugs/full_restart_under_a_limit.md) it can take longer.

## Runs of refusals

Those tables bear 14-25% of refusals, because a store may refuse that many at random. So a fast process, of which 5% are refused, is never cut. The missing fact is whether the refusals come from a limit at all.
A store that has run out of turns refuses neighbours, and one that refuses at random does not. [`runs.rs`](../crates/bucket/src/runs.rs) tests for that.
For 20 s after it has been convinced, a process bears two refusals a second, whatever its rate. The ranges are over three or four seeds.

| Design | 6 at 180: asked over served; largest share over least | That ratio for 16 at 3,000 | Reads a second, with 5% refused at random |
|---|--:|--:|--:|
| Before | 1.27-1.28; 3.9-5.4 | 19-20 | 1,984 |
| Bear less, the longer the last run of successes. One seed | 1.26; 3.4 | 6.2 | 1,715 |
| That, in a few dozen random settings of 11 constants | 1.13-1.20; 1.6-3.9 | 3-21 | 700-1,976, but most collapse at 10% |
| Cut whenever the runs convince | 1.24-1.25; 2.5-2.8 | 3.6-7.2 | 1,984 |
| **That, and then two refusals a second** | 1.18-1.20; 2.2-2.7 | 3.6-7.8 | 1,984 |
| That, and the fast regrow more slowly | 1.18-1.20; 2.0-3.9 | 3.3-7.3 | not run |

- **Sixteen processes still miss a factor of three.** Their shares fall in the order in which the test polls them: within each millisecond the first always asks first, and is almost never refused. It cannot learn what it is not told.
  With each in a task of its own the ratio was 2.7-5.1, and 8-12 before. So that is not all of it. Rates on pings remain the likely cure.
- **The test needs refusals in the order of the requests.** The emulator and the scripted store give that. The simulation's store shuffles arrivals over 200 ms, and there the times of recovery did not change by a millisecond. How a real store behaves is not known. Where it sees no runs, a process behaves as before.
- **A store that refuses 30% at random** gets 16 reads a second under some seeds, with or without this. The trial above does not always begin.

## After every process is killed

A trace of the slowest seed showed a namespace that was first opened 20.5 s after the restart, when the bucket had been idle for seconds. Its queries come every 6 s, and the earlier ones had been refused by the throttle, which left nothing behind.

| Change | Seconds until service is whole, for four seeds |
|---|---|
| None | 17.1, 17.0, 20.5, 18.4 |
| A refused opening is remembered, and begun when the bucket has room, the busiest first | 16.3 to 18.9 |
| And openings that wait for evidence keep their reads, list meanwhile, and take the same turns | 18.6, 15.0, 14.4, 17.8 |

Six more seeds, which were not looked at before, took 14.9 to 17.8 s. No real processes were run.
Before that, such an opening began anew, with three more reads. It then waited for its listing, which has the lowest priority, and was sometimes sent only after the seal.

## A namespace that was still opening after five minutes

[That run](where-time-goes.md#a-change-that-made-it-worse) had overloaded emulators and full backlogs. [The window](../crates/bucket/src/window.rs) of reads aims at a delay of at most 2 s. On a store that takes longer by itself, every read shrank it, down to 2 MiB.
A node then replayed one entry at a time, for all its namespaces together: four backlogs of 64 entries at 3 s each take 13 minutes, by arithmetic. The target is now at least one and a half times the store's own delay, and they take 36 s.

That is one cause that fits, and the run's logs are gone. Two things remain. A node that is busy with other reads may never measure the store's own delay, since it does so only with the least on its way. And a request in an outage is told "still opening" at once.
