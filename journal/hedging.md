# Hedging, retries and time limits

## The problem
A round trip to the bucket takes 100-200 ms, but one request in a hundred takes 0.4-1 s, and some never answer.
One in a hundred would hardly matter, except that both main paths wait for the slowest of many: the log acknowledges in
slot order, so a slow PUT holds up every entry behind it, and a cold query reads hundreds of blocks at once.

All figures are on virtual time, with the real code over a scripted store, and repeat exactly:

    cargo test -p freshet-bucket hedging -- --nocapture

## Writes
Latency of a write that waits for the next PUT and is acknowledged in slot order, over 20,000 PUTs.

| | p50 | p99 | p99.9 | Extra PUTs |
|---|---|---|---|---|
| A PUT every 50 ms, never resent | 179 ms | 784 ms | 957 ms | 0 |
| **The same, hedged** | 177 ms | 382 ms | 518 ms | 2.2% |
| The same, every PUT sent twice | | 224 ms | | 100% |
| A PUT every 20 ms, never resent | 180 ms | 864 ms | 978 ms | 0 |
| **The same, hedged** | 174 ms | 436 ms | 544 ms | 2.3% |
| The same, every PUT sent twice | | 204 ms | | 100% |

**The target of 300 ms at p99 is missed under these stragglers, and no hedge within 5% of extra PUTs can meet it.** To resend
only one PUT in twenty we must wait 195 ms, and the second attempt needs its own 100-200 ms. Sending everything twice
meets the target and doubles the largest line of the bill, so it is not done. Carrying the previous, still unconfirmed entry inside
the next would give a second copy without more requests; that belongs to the log and has not been tried.

A wrong guess: that the hedged p99 would stay under 400 ms however often we PUT. More frequent PUTs make it worse, since each
write has more entries ahead of it that may straggle.

## Reads
| 500 ranges at once, 100 times | p50 | p90 | worst | Extra GETs |
|---|---|---|---|---|
| Never resent | 904 ms | 986 ms | 998 ms | 0 |
| **Hedged** | 380 ms | 398 ms | 572 ms | 2.2% |

The budgets, the bounds on calls and the time limits for reads have [changed since](full-links.md). The figures on this page have not.

## The rules (`crates/bucket/src/pace.rs`, `attempts.rs`)
- **Slow** is past the 97th percentile of the last 256 calls of that kind and size class, but no more than twice their median,
  plus the body's time at 95 MiB/s. A fixed threshold would be wrong for every bucket but one.
- **Twenty calls earn one hedge.** A few are reserved for attempts well past the threshold. When the bucket turned five times
  slower, 5,000 calls made 5,136 requests.
- **Hanging** is past one second (two, if the bucket is known to be slow), plus the body's time at 16 MiB/s. Then another attempt goes
  whatever the budget, because an outage drains the budget just when recovery depends on it. At most three are out at once.
- A read of a whole object learns its size from the reply's headers, so a long transfer is not taken for a hang.
- A resent conditional PUT goes with a GET beside it. If the first attempt had landed and only its reply was slow, the GET
  settles the call one round trip sooner than being refused and then reading back.
- Whole reads, ranges, conditional PUTs, plain PUTs, listings and deletes each have their own bound on calls in flight.
  With 10,000 range reads queued, a commit and a roster read still took one round trip.

## An outage of 30 s, at 100 calls a second
| Requests | Last waiting call ends, after the bucket's return | Requests for each call |
|---|---|---|
| hang | 1.14 s | 4.8 |
| fail at once | 1.18 s | 9.9 |

The first version (613df96) took 2.15 s. It learnt from each call's whole duration, so the calls that straddled the outage's end taught
it that the bucket took seconds, and it waited twice as long for the rest. Now a hedge's latency counts from the attempt it
backs up, but a retry's counts afresh. The learnt threshold also stretched a call's time limit past five seconds; the limit is now fixed.
