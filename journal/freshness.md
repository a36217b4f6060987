# Freshness: one roster read vouches for a whole node

## The problem

A query must reflect every acknowledged write, so an owner has to know that nobody has taken its
namespace over. The obvious check is to ask the bucket on every query. At 100-200 ms a round trip
that alone misses a p99 of 150 ms, and at 20,000 queries a second it is the largest item on the bill.

## The rule

After the query arrives, load the snapshot and note the time *t*. Answer only if a roster read
*sent* less than one lease before *t* shows the incarnation that claimed the namespace. A successor
waits out a *quarantine*, from the first reply that showed it the eviction. The code is
`crates/cluster/src/{lease,view}.rs`, and `model/ownership.pml` checks the rule for two and three nodes.

## Options

The figures are from the real code on virtual time, with the bucket at 100-200 ms:
`cargo test -p freshet-simulation --test membership freshness -- --nocapture`.

| Check | A query waits | Roster reads by one node |
|---|---|---|
| One read for each query | a round trip | one for each query |
| Lease 0: waiting queries share a read every 10 ms | 137 ms on average, at 1,000 queries/s | about 100/s while any waits, otherwise 5/s |
| **Lease 1 s, read every 200 ms** | never, in 5,000 proofs | 5/s |

The lease is the default. Lease 0 is the same code, kept for hosts whose clocks can stand still.
The fast path is one clock reading and one `ArcSwap` load; it takes no lock.

On real processes, three runs of each in turn, at 2,000 queries a second:

```sh
freshet bench headline --scale 0.1 --rows 100000 --largest 20000 --seconds 8 --warm-up 2 --binary BUILD
```

| Check | Query p50 ms | p99 ms | Bucket reads a second | Node cores |
|---|---|---|---|---|
| A read of the head for each query (`db26df9`, removed in `e337c90`) | 154, 154, 154 | 203, 203, 203 | 2,200 | 1.42, 1.38, 1.48 |
| Lease 0 | 141, 141, 141 | 186, 186, 186 | 420 | 1.08, 1.05, 1.10 |
| **Lease 1 s** | 0.6, 0.4, 0.4 | 4.7, 0.8, 7.9 | 80 | 0.88, 0.69, 0.69 |

What the lease costs is the clock assumption, and a quarantine of 1.25 s in every failover.

## Decisions on the way

- **The margin is 25%, not 10%.** "Clocks agree within 10%" suggests a quarantine of 1.1 leases. But
  an operator reads that as "each clock may be 10% off", and then the ratio is 1.1 / 0.9 = 1.22.
  With a 10% margin, `the_lease_of_a_slow_clock_ends_before_the_quarantine_of_a_fast_one` gets a
  stale proof on its third seed. The wider margin costs a failover 150 ms.
- **Strictly less than a lease.** With "at most", lease 0 on a frozen clock would accept a read sent
  before the query, since both carry the same time.
- **A reply that was overtaken still counts.** The first plan was to ignore any reply older than the
  newest roster seen. During a mass start the version changes every round trip, so many replies
  would be ignored just when nodes are busiest. An overtaken reply is a true statement about a moment
  after it was sent, so it renews the proof unless we have since learned of our eviction. What is
  refused is a roster older than one we knew *when the read was sent*: a consistent store never
  returns that, so it is a restored backup, and proves nothing. Nor does a missing or replaced one.
- **A saved swap counts as a read**, so a founding node is ready without another round trip.
- **Peers spread only the version number.** Sending the roster itself would save a round trip per
  failover, but the bucket would no longer be the only source of what quarantines are counted from.
- **Quarantines need no table of past members.** A view keeps one record for each version first seen
  within the last quarantine, and one expired record that stands for all earlier ones. A member that
  came and went between two of our reads counts from our first roster that was new enough to show it.
- **Failing reads are retried sooner, but not for long.** After two silent periods a node reads four
  times as often, to save its lease. Once it is cut off it falls back to the usual rate, even with
  queries waiting; otherwise lease 0 would open 100 connections a second into a black hole.
