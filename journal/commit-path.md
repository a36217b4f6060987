# The log's commit path

## The problem

One namespace takes 4,000 batches a second, and each must be in the bucket before it is acknowledged. A PUT for each
would cost about $50,000 a month, so batches share entries. The question is how entries follow one another.

## Serial or pipelined

```sh
freshet bench writes --seconds 12 --warm-up 2 --nodes 2 --indexers 1 --binary BUILD
```

Three runs of each, alternating. Every batch was acknowledged in all six.

| | Write p50 ms | Write p99 ms | Log PUTs a second | Node cores |
|---|---|---|---|---|
| One PUT at a time (`bf7221c`, removed in `36dd5a9`) | 262, 250, 266 | 434, 393, 520 | 6 | 0.91, 0.80, 0.82 |
| **A PUT every 45 ms, up to 24 in flight** (`e337c90`) | 184, 186, 184 | 250, 246, 248 | 22 | 0.99, 0.95, 0.89 |

A serial writer waits out the rest of one PUT and then the whole of the next, and misses the target of 300 ms. It is
also worse than the 225 and 355 ms that we had simulated, probably because each entry is four times as large and is encoded and
applied with nothing else in flight. Pipelining costs 16 more PUTs a second, about $210 a month for a namespace that is
that busy all the time, and a tenth more CPU. A namespace that is written rarely pays nothing: its first batch goes at once.

Its weakness is that acknowledgment is in slot order, so one slow PUT holds up all behind it. With 1% of PUTs taking
0.4-1 s, resending slow ones brings p99 from 784 to 382 ms, which is still over 300 ([hedging](hedging.md)).

## Decisions on the way

- **The sequencer sleeps until its turn, then takes everything that is waiting.** Sequencing each batch as it arrives
  would wake it 4,000 times a second instead of 22, and would look for a hang-up 45 ms too early.
- **Entries hold results, not requests.** Conditions, patches and filters are resolved before the entry is written, so
  replay and indexing never read a segment and cannot disagree with the owner. The price is that a patch logs its
  whole document, vector included.
- **Pending writes are an overlay, not a second snapshot.** A snapshot that ran ahead of the commits would have to be
  rebased by every publish. The overlay is a short list of maps that only conditions, patches and filters consult.
- **What can be done in parallel is done before the queue.** A write is bound to the schema in its own task, and one that
  reads documents rehearses there, which brings its blocks into memory. Otherwise 200 cold patches would take 200 round
  trips one after another.
- **A committed entry is its own proof of freshness**, since it got in before any seal. Only replies that write nothing,
  such as a condition that skipped every row, need the lease; and they first wait for the writes they were computed against.

## Left open

Applying an entry looks its ids up in the segments' id pages. If those have fallen out of both caches, entries wait for
the bucket one at a time. Looking them up while the PUT is in flight would hide that, and is not built.
