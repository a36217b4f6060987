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
| How many | `n + √n`, where a node's worth is half of its threads | A fifth of a node for each replica, as a prototype had it. The two agree up to one node. At ten that asks for 50 replicas, each of which applies every write, and this for 25 |
| Bursts | A replica must have been lacking for half a second, and one more for each gigabyte. Three that are lacking pay three times as fast | A fixed time, which is too long for a small namespace and too short for a large one |
| A cold start | At most four times the replicas that are ready | No limit. A query that reads the bucket costs five times as much, so the busiest would have asked for 26 downloads at once |
| Where | The owner asks up to 32 nodes for their load and what they have cached | The next in rank, whatever it does |
| Room | Owned data, then followers for load, then standbys. The second kind needs room only on the disk | Letting it displace whatever does less work, which sent owned rows to the bucket |

These are arguments, and only the chosen column was built. The constants were not tuned.

- **A node sheds what it owns only if that alone overflows.** Otherwise taking on a hot follower would have set off moves.
- **A displaced standby loses its heat at once.** It would have held its room for ten seconds more, and the new follower would have become ready without its rows.
- **Refusals count as heat,** so a namespace that is slow for lack of cache no longer ranks last for being slow.
- **A follower probes the bucket only if its owner answers no call at all,** or the question fails after a second. It used to after 300 ms in any case.
- **Followers download a new segment in turns,** a second apart for each 400 MiB. Neither this nor the last was measured by itself.

### What was wrong at first
The simulation now has machines with one core, on which a search takes 8 ms. Twelve such nodes at 60% showed two faults.

- **Followers came only after 2 s.** The overload woke the controller at once, when its average still showed nothing, and the next tick was a second later. It now ticks every 100 ms for an overload's first second.
- **Two owners chose the same three idle nodes at the same moment.** A node's rank now counts for a little, and ranks differ by namespace.

## A slow machine
Work waits on a slow node and on a busy one alike. But the busy one gets more done than its peers, and the slow one less. So a node withdraws if its work waits three times as long as that of a peer which does more.

| Option | Verdict |
|---|---|
| Time a fixed computation, and compare | On a busy node it waits for a core too, or else runs at a priority that a neighbour does not disturb |
| Searches wait, and the process uses few cores | It needs no peer. But on a machine that starves all its processes, whichever node has work would withdraw |
| **Compare waits and work with a peer's** | Chosen, for the cores and for the disk. It needs a peer with work, so an idle cluster notices only a process that stalls |

Two things failed in simulation. A node watches only one or two others, and in one seed of eight those had less to do than a tenth of a core, so it never withdrew. Each now passes on its busiest peer's figures too.
And I had ignored the waits of fewer than four reads in half a second, which is just what a very slow drive manages.

## A signal to scale on
`freshet_offered_load` is the same offered work over the node's threads, and `freshet_cache_fullness` leaves followers out, since they fill whatever is spare. The chart's autoscaler goes by the greater. It has been rendered and validated, and never run.

## The question for many machines
Does `casewise` carry 20,000 queries and 4,000 batches a second at a p99 of 20 ms on at least 50 million rows, and on how many cores? One machine holds neither those rows nor that rate.
A quarter of the cluster comes first, with the ingesting namespace at its full size and rate.
