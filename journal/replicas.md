# Followers: strong reads on a node that is not the owner

## The problem

Only the owner could answer a query. So one machine capped a namespace, and when that machine died its queries waited
1.6-2.3 s for an eviction and a quarantine. Both limits go if another node can prove that its copy is fresh. The proof must not
make a write wait for that node, and no read may go backwards, even for a write that nobody was told of.

That last condition is the hard one. An entry is in the bucket for a moment before the owner applies it. A node that showed it then
could be followed by an owner that does not. A node that left it out could be missing an acknowledged write. We call such an entry *in doubt*.

## Three proofs

The figures are from the real code on virtual time: 500 queries a second at one follower, an entry every 50 ms, the bucket at 100-200 ms,
and 1-3 ms for each message, the client's two included.

```sh
cargo test -p freshet-simulation --test scenarios only_probing -- --nocapture
```

| Proof | Query p50, p90 | The follower's reads of the bucket | When the owner fails | When a follower fails |
|---|---|---|---|---|
| **Ask the owner** | 8, 9 ms | none | no answer until the takeover | nothing |
| **Probe the bucket**, every time | 208, 222 ms | 351 a second | the same as ever | nothing |
| Ask, with lease 0 | 152, 176 ms | none; the owner reads the roster | no answer until the takeover | nothing |
| Probe, with lease 0 | 359, 403 ms | 330 a second | the same as ever | nothing |
| Leases for followers (estimated) | about 4 ms | none | answers for one lease, then none until the takeover | writes stall for about 2 s |

**Probing every time** is the same code with the questions blocked. It misses a p99 of 150 ms by itself. At 351 reads a second it
costs about $360 a month for each follower of each busy namespace, at S3's price. It also cannot answer a count while writes are under way,
and under load they always are.

**Leases for followers,** as in Hermes, were not built. The owner would acknowledge a write only once every follower held it, and
a follower would answer with no message at all. That saves one round trip between peers, which in a data centre is a fraction of a millisecond.
It costs the following:

- A follower that dies, pauses or is merely slow stalls the namespace's writes until it is evicted and its lease has run out. That takes as long as
  a takeover does. With eight replicas, eight machines can stall writes instead of one.
- Queries that meet an entry in doubt must still wait for the owner's word, so it needs the same rule for those.
- Adding and dropping a follower become steps of the protocol. As built, they are nobody's business but the follower's.

**We ask, and probe if no answer comes in 40 ms.** The two fail independently, so together they leave only the queries
that an entry in doubt could change.

## When the owner fails

Real processes: three nodes with a million 128-d rows, 4,000 batches and 1,000 queries a second, on each of three 8-core machines. These are the queries through
the other nodes between the fault and the takeover.

```sh
freshet bench failover --namespaces 1 --rows 1000000 --largest 1000000 --nodes 3 --query-rate 1000 --write-rate 4000 \
    --seconds 12 --warm-up 10 --node-flags "--threads 2 --cache-memory 3GiB"
```

| The owner is | p50 ms | p90 ms | Took over 500 ms | Writes are back after, s |
|---|---|---|---|---|
| killed | 214, 209, 219 | 249, 244, 251 | 0.7, 0.6, 0.5% | 1.7, 1.6, 1.7 |
| paused | 207, 212, 221 | 233, 251, 246 | 1.0, 0.8, 2.0% | 2.4, 2.4, 2.3 |
| cut off from the bucket | 207, 208, 201 | 242, 247, 246 | 0.9, 0.5, 0.1% | 2.7, 2.6, 2.7 |

No query was missed and no answer was wrong. We had guessed that 2-4% of the queries would meet an entry in doubt, and wait. The build was one from before questions could overlap.

## Decisions on the way

- **Followers pull.** Each has one request waiting at the owner, and all share one bounded queue. The owner then has no task, connection or retry
  for a follower, and cannot wait for one by mistake.
- **The feed carries heads, not the steps that made them.** A follower works out which segments are new (`Snapshot::rebase`). So it can skip
  heads, take one from the bucket when the feed is down, and go on from its own state when it becomes the owner, all by one mechanism.
  It does most of that work while entries go on being appended, because a follower's queries wait for appends, which an owner's do not.
- **A head says how far its owner had applied.** The model takes a head alone for a confirmed state, and in the code it is not one. Its schema can
  be newer than its position, and the head of a creation shows an empty namespace that never existed. A follower replays up to that mark first.
- **Probes overlap,** at first 25 ms apart, and [now 90](bugs/lost_last_entry.md#cost). One at a time, a query would wait half a round trip more on average, for a median near 300 ms.
- **A probe reads only new slots.** What a slot holds never changes, so it goes on from where the last probe ended. It also reads the next
  epoch's first slot, so that meeting a seal costs no further round trip.
- **An entry's `committed` field confirms earlier ones only if it was read before the head was.** Read beside the head, it could
  belong to the next generation, and would be appended to a namespace that had been deleted. The model does not cover this.
- **The grace period is in the roster,** because the side-by-side probe relies on other nodes' collectors. A probe that takes more
  than half of it reads the head again, so a short grace costs time and not an answer.
- **A question is routed like a query.** Otherwise followers that answer by probing would never prompt a takeover.
- **A follower that is behind forwards.** The owner has just answered, so it is the quicker way. Crossing into a new epoch takes
  two round trips to the bucket, and for that long after each change of owner the followers' queries all go to the new owner.
- **Questions are not batched over namespaces.** A question is already shared by all of one namespace's waiting queries. We did not measure whether more would pay.

## What went wrong

- Without a lease the owner reads the bucket before it answers, so a wait of 40 ms started a probe for every query. It is 300 ms there now.
- A follower appends entries before it takes up the segments that may need them. If its old segments were collected by then it was stuck, and if it then
  took over it reported a sound namespace as damaged. The first 600 seeds did not show this, and 5 of 4,500 others did. Both cases now start afresh from the head.

## Checking it

[The model](../model/README.md#followers) holds for two nodes (7.6 million states, and 6.6 million with the head read first) and for three
(18.0 and 17.2 million), and finds each of its 13 bugs. The same 13 are planted in the code.

| Bug | Seeds for each failure | Bug | Seeds for each failure |
|---|---|---|---|
| `ignore-in-doubt` | 3 | `earlier-confirmation` | 23 |
| `feed-across-epochs` | 5 | `probe-no-grace` | 25 |
| `confirm-position-only` | 9 | `confirm-unproved` | 49 |
| `seal-is-the-end` | 11 | `probe-no-generation` | 49 |
| `show-in-doubt` | 13 | `probe-head-against-last-slot` | 174 |
| `probe-no-head` | 14 | `seal-without-head` | 250 |
| `answer-while-replacing` | 15 | | |

That is from `scripts/plant-bugs --seeds 1000 --failures 5`. With no bug planted, 10,200 seeds passed. Once routers used followers too, 2 of 10,200 failed.
In both, three copies shared tiny indexers, and each started again whenever its client resent it, so none finished in two minutes. That is still open.

The last two need a seal in a collected slot, exactly where a follower stands. No seed could be expected to arrange that, so the fault `Strand` puts that seal
there by hand, as a slow claimant's PUT would. The simulation's queries have no offset, so `crates/search/tests/search/following.rs` checks the rule for entries
in doubt against brute force, for random queries and every number of entries that might count.

## Probes share the entries in doubt

Up to sixteen probes overlap, and each used to download and index every entry that no *finished* probe had found. With 80 MiB in doubt and 100 queries a
second, a follower's memory peaked at 1.6-2.1 GiB. Only the last of these options was built.

| Option | Verdict |
|---|---|
| One probe at a time | A query would wait for up to two round trips rather than one. |
| Share each slot's read among probes | An *empty* slot proves something only to probes that began before it was read, so the reads that matter cannot be shared. |
| Load under a lock, one probe after another | Beside an owner that writes but cannot be reached, each probe finds something new, and the last of sixteen waits for sixteen round trips. |
| **Peek at each slot, and share the loading of each entry** | Chosen. A fed entry is not downloaded at all. One of over 8 KiB that was not fed costs a second round trip. |

No new limit on bytes was needed. An entry is loaded only after the head has shown it to be unindexed, so the backlog's limit bounds them all.
The peek was 32 KiB at first, but sixteen probes' peeks then came to half of what they were meant to save.
