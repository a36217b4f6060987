# Hot sets, slow machines, and the reference load on many machines

## The problem
With more data than memory, [the reference load failed](where-time-goes.md): its busiest namespace had no replicas, and 96% of that one's queries were refused while other nodes idled.
Nobody knew why each offer had been declined. So the first step was a count of declines by their reason, and the same failure in small: four nodes of one thread on four shared cores, with memory for four fifths of what searches scan.

    freshet bench casewise --nodes 4 --indexers 1 --namespaces 24 --rows 400000 --largest 50000 --zipf 2 --query-rate 1200 --write-rate 100 \
      --warm-up 10 --seconds 20 --node-flags "--threads 1 --cache-memory 32MiB --cache-disk 1100MiB"

The old rules refused 86% and 91% of the hot namespace's queries in two runs, and used 1.7 of the cores. In the second, the nodes declined 391 offers:

| Offer | For memory | For disk | For a busy node |
|---|--:|--:|--:|
| The hot namespace, to share its load | 8 | 2 | 0 |
| Four others, to share theirs | 24 | 1 | 0 |
| A standby | 13 | 0 | 0 |
| A move | the rest | 20 | 0 |

**The memory was the cause, and the disks were half empty.** Four other namespaces asked for replicas too, only because their nodes were busy. That is what made [the earlier cure](where-time-goes.md#a-change-that-made-it-worse) collapse.

## Replicas by offered work
A namespace that is offered `n` nodes' worth of searches gets `n + √n` replicas. That replaced doubling, the rule for spikes, the spare replica, halving and the trial of one fewer.

| Question | Chosen | Rather than |
|---|---|---|
| What is work | The searches' processor time | Their elapsed time, or their wait for a thread. Both grow when a host steals cores |
| Refusals | The next query that a router passes on says how many it refused | Counting at the owner. Routers refuse up to 95% by themselves, and keep the owner's share near one in six, so it cannot tell twice too much from twenty times |
| How many | `n + √n`, where a node's worth is a quarter of its threads | A small fixed share of a node for each replica, as a prototype had it. That keeps the same slack at any size, and every replica applies every write |
| Bursts | A replica must have been lacking for half a second, and one more for each gigabyte. Three that are lacking pay three times as fast | A fixed time, which is too long for a small namespace and too short for a large one |
| A cold start | At most four times the replicas that are ready | No limit. A query that reads the bucket costs five times as much, so the busiest would have asked for 26 downloads at once |
| Where | The owner asks up to 32 nodes for their load and what they have cached | The next in rank, whatever it does |
| Room | Owned data, then followers for load, then standbys. The second kind needs room only on the disk | Letting it displace whatever does less work, which sent owned rows to the bucket |

These are arguments, and only the chosen column was built. Of the constants, only a node's worth was tuned: see below.

- **A node sheds what it owns only if that alone overflows.** Otherwise taking on a hot follower would have set off moves.
- **A displaced standby loses its heat at once.** It would have held its room for ten seconds more, and the new follower would have become ready without its rows.
- **Refusals count as heat,** so a namespace that is slow for lack of cache no longer ranks last for being slow.
- **A follower probes the bucket only if its owner answers no call at all,** or the question fails after a second. It used to after 300 ms in any case.
- **Followers download a new segment in turns,** a second apart for each 400 MiB, within one second. Neither this nor the last was measured by itself.

### What was wrong at first
The simulation now has machines with one core, on which a search takes 8 ms. Twelve such nodes at 60% showed two faults.

- **Followers came only after 2 s.** The overload woke the controller at once, when its average still showed nothing, and the next tick was a second later. It now ticks every 100 ms for an overload's first second.
- **Two owners chose the same three idle nodes at the same moment.** A node's rank now counts for a little, and ranks differ by namespace. That helped only in part.

With a node's worth at a half, the last refusal came 2.3-5.9 s after a move, in nine moves, and 3-8% of the first six seconds' queries were refused. With a quarter, the one move that was run took 3.1 s and 4%.
So [the aim of 3 s and 0.1% is missed](bugs/hot_set_is_relieved_late.md).

**On real processes the first build changed nothing:** the hot namespace still had no follower. Its owner's memory overflowed, so it had been offered to each node as a move. A node that declines is not asked again for 15 s, whatever for.
Now a namespace that shares its load is never moved for lack of room. The small run was not repeated with that fix. Its four shared cores were too few to show a gain.

## A slow machine
Work waits on a slow node and on a busy one alike. But the busy one gets more done than its peers, and the slow one less. So a node withdraws if its work waits three times as long as that of a peer which does more.

| Option | Verdict |
|---|---|
| Time a fixed computation, and compare | On a busy node it waits for a core too, or else runs at a priority that a neighbour does not disturb |
| Searches wait, and the process uses few cores | It needs no peer. But on a machine that starves all its processes, whichever node has work would withdraw |
| **Compare waits and work with a peer's** | Chosen, for the cores and for the disk. It needs a peer with work, so an idle cluster notices only a process that stalls |

Two things failed in simulation. A node watches only one or two others, and in one seed of eight those had less to do than a tenth of a core, so it never withdrew. Each now passes on its busiest peer's figures too.
And I had ignored the waits of fewer than four reads in half a second, which is just what a very slow drive manages.

In eight seeds, a node with a tenth of its core refused its last query after 2.9-4.4 s, and one with a slow disk withdrew after 2.7-3.3 s. That is all simulated.
In 45 minutes on 32 real machines, whose hosts took up to half of one's cores, this rule withdrew no node. The older one, on round trips, did so several times during the load.

## A signal to scale on
`freshet_offered_load` is the same offered work over the node's threads, and `freshet_cache_fullness` leaves followers out, since they fill whatever is spare. The chart's autoscaler goes by the greater. It has been rendered and validated, and never run.

## The question for many machines
Does `casewise` carry 20,000 queries and 4,000 batches a second at a p99 of 20 ms on at least 50 million rows, and on how many cores? One machine holds neither those rows nor that rate.

## The answer: no
There were 32 machines of 8 cores, each with a node, an indexer and a gateway, 21 of 6 for the bucket, and six of 8 for 21 generators. [The method](where-time-goes.md#method) was as before. It took 344 core-hours.
Loading 51.2 million rows took 13 minutes. The disks held three times the data and the memory caches 30% of it, which is more than the scenario's tenth.

    freshet node --memory 20GiB --cache-memory 2GiB --cache-disk 22GiB ...
    freshet bench casewise --urls URLS --seed 7 --keep DIR --shard I/21 --start-at TIME --warm-up 60 --seconds 30

Each row is one run at 20,000 queries a second, and no answer was wrong in any. The builds had no optimisation across crates. The ingesting namespace grows, so its size at the start is given.

| Build | Warm-up, s | Its rows, millions | Its replicas | Its queries missed | Its writes refused | The others' p50; p99, ms |
|---|--:|--:|--:|--:|--:|---|
| **With 4,000 batches a second** | | | | | | |
| The old rules, `580df82a` | 60 | 1.58 | 5 | 70% | 1% | 17; 160 |
| The new rule, with a node's worth at a half | 25 | 1.36 | 4 | 68% | 0.3% | 19; 220 |
| **At a quarter, and followers wait for a late feed** | 60 | 1.36 | 7 | **18%** | none | 15; 105 |
| The same, pinned to eleven | 45 | 1.36 | 10 | 54% | none | 18; 176 |
| **With 10 batches a second** | | | | | | |
| The old rules | 70 | 1.58 | 5 | none, at a p99 of 600 ms | | 12; 135 |
| At a half | 30 | 1.36 | 2 | 22% | | 14; 950 |
| At a quarter | 70 | 1.36 | 5 | 5% | | 17; 740 |

**The rows do not isolate the rule.** The builds at a quarter also have quicker folds and followers' early searches, and the old rules ran on a larger namespace. With few writes the old rules did best:
their followers found their copies on disk from the run before, where the new ones' took 45 s to download theirs, and the generator's queue had not drained when measuring began.
These disks were also roomy enough for the old rules to find four followers, though 84 offers were declined for disk.

In the best run, nodes and indexers took **59 cores, or 3.0 ms for each answer.** The gateways, tunnels and the rest of the kernel brought that to 101, and the hosts took 20 more. There were 47 reads of the disk for each answer.
The ingesting namespace's answers took 5 s at the median, mostly in its generator's queue. In the cluster they took 0.85 s on average, and a typical query of any namespace took 8.6 ms.

### What gave way, in order
1. **A node was full when searches took 0.27 of its threads,** and I had guessed a half. Its drive gives about 60,000 reads a second. So a node's worth is now a quarter.
2. **Followers forwarded up to three queries in four to the owner.** The feed was late, so they read nearly every entry from the bucket, and a query waited only 50 ms for that. The owner was then overloaded, which kept the feed late.
   A query now waits for up to a second, and routers spare the owner from six replicas on.
3. **The owner's link.** It sends each follower 43 MB a second. With six it sent 428 MB a second in all, the most seen on these machines. With nine it sent no more, followers fell behind again, and it was worse. **The rule does not know that limit.**
4. **Each replica pays for the ingestion.** With 41 segments and a tail of 27,000 rows, a query cost about 4 ms of search, where it had cost under 2.

Also, the 250 standbys downloaded at up to 3 GB a second in each run's first minute, since they had gone between the runs. How much of the others' p99 that caused is not known.

### What to try next
[All three have been built since](relays.md).

- **Followers pass the feed on,** so that the owner sends it twice and not once for each. Until then an ingesting namespace's replicas should be capped by its rate of writes.
- **Count reads of the disk as work.** With few writes, five replicas filled their drives while their cores looked idle. It was left out at first, since more replicas would hurt where the link is the limit.
- **Routers should see a drive's queue.** They choose by the wait for a thread, which was zero on those replicas.
