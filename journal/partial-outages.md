# A bucket that half works

## The problem

Warm queries went on through a total outage, but not through a partial one, which is the commoner kind. Independent testers showed
[evictions](bugs/brownout_evicts_sound_nodes.md) when 85% of requests failed, [withdrawals](bugs/uneven_bucket_withdraws_nodes.md) when 55% were slow, and
[closed namespaces](bugs/write_outage_stops_warm_queries.md) when only writes failed. Each rule had its own test of the bucket, and each took one lucky answer for health.
The simulation had such weather, but asked for answers only in total outages, and after the faults.

## The design

`bucket/src/soundness.rs` gives one verdict. It samples the single reads, such as the roster's, at most every 190 ms, and keeps the last 16. A read is *missed* if it failed, or took
twice the sample's lower quartile and 150 ms more. With none missed the path is *flawless*, with one *sound*, and otherwise *unsound*. It is also unsound while all other reads or all
writes have failed for 3 s, and from when the trial of a write fails until it passes. A clock runs only while it is sound.

| Who asks | The rule |
|---|---|
| Evicting a peer that lacks the bucket | At once if our path and that of every other watched peer are flawless. Otherwise after 2 s by the clock |
| Withdrawing for a slow path | Only beside a peer whose path is sound |
| Resigning for a failing path | Only once a peer has passed the same request eight times of eight |
| Giving up a write, and with it the namespace | After two minutes by the clock |
| Publishing a new segment that is not cached yet | After the usual few seconds, by the clock |
| Counting the attempt of a load's job, or closing an idle namespace | Only while sound |

A key's lease, the age of the roster and the canvass protect answers, and stay on the real clock. No quorum changed. The models let anybody be evicted at any time, so none of this is in them.

## What else was weighed

The chances are by arithmetic, for requests that fail independently with the worst share.

- **Counting every request.** A busy node makes thousands a second, so with a real store's rare errors it would never be sound, while an idle one would always be.
- **The last 16 reads, however close.** Requests that wait for the roster hurry 100 reads a second, so the sample would span 160 ms, and forget an outage at once. The spacing is what
  replaces the old grace of 3 s after an outage.
- **Only "no read of ours was missed".** With a tenth failing and a tenth slow, 16 good reads in a row take half a minute to come, and a node that is cut off keeps its namespaces meanwhile. Hence the clock, which adds up the sound moments.
- **The verdict alone, with no word from others.** As a brownout begins, everybody's past is flawless. A peer's ten bad reads beside three good ones of ours then happen in about 0.7% of onsets among four processes.
  A second lucky process makes that about 0.1%. It is not zero, and that is the price of the next option.
- **Always waiting 2 s.** That would end even those, but a node that alone is cut off must be replaced within 3 s, and its eviction has 1.65 s of that.
- **Comparing our lower quartile of delays with a peer's upper.** With 16 samples and 55% slow, that still goes wrong once in 10,000 looks, and there are six pairs and 200 looks in ten minutes.
- **Letting peers say whether they are failing.** They did, and an idle one has not tried. The trial makes it try. With the usual retries it passes even when 85% fail, hence the eight single requests.

Two first forms failed in the simulation. A failing node resigned as soon as a peer passed, which is just what happens when an outage ends for all, so it must now fail again a second later.
And nodes that were all cut off withdrew beside an indexer that was not, since their reads timed out and so seemed slow. A process that is cut off no longer withdraws.

The same stories found a time limit that nobody had thought of. A merge is published after a few seconds even if its output is not cached yet. With half of the requests hanging, that sent warm
queries to the bucket. That limit is on the clock now, so folds and merges wait for their download, or its failure, for as long as the path is unsound.
It is not seen by the verdict if only *some* requests for the namespaces' data hang, while the roster is served well.

## What stays apart

`is_in_outage` still says when requests are refused and not held, and the throttle's own tests say when to ask less. Those act on this process's requests, and blame nobody. The two conditions on
the timing of a peer's silence stay too: a store that is evenly slow is sound, and its replies can still be over 800 ms apart.

## Tests

`brownouts.rs` stages failures, refusals, hangs and lags, of reads, writes or both, and of all keys or only the namespaces'. The seeds from 2 × 10¹⁸ end with one that is drawn, through which a cached
namespace must answer and no member may be lost. They are a new range, so that no older seed draws anything else.
