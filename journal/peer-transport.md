# How nodes talk to each other

## The problem
Any node takes any request, so with four nodes three queries in four cross to another node and back. A warm search
costs tens to hundreds of microseconds, and so does the crossing. The same transport also carries a 500 MB write, a
failure detector's ping, and the hang-up that keeps an abandoned write from being applied late.

## Options
- **Pooled HTTP/1.1** (6de3bef, since removed): one connection for each call in flight. Closing it is the hang-up.
- **Links** (kept, `crates/server/src/net/peer`): an HTTP upgrade on the same port, then frames. Up to three links to a
  peer: membership, small calls, large calls. Whatever gathers during one write goes out in the next, and a large
  message is cut into 64 KiB frames that small ones overtake.

HTTP/2 would give the multiplexing, but [costs more](#against-http2) and lacks the stamps described below.

## Measured
Four nodes and namespaces of about 100 rows, so that the search is small. The machine's 32 cores were shared with
other work (load average 40 to 48), which changed every figure from one minute to the next. So the variants ran **side
by side over the same seconds**; each cell gives two runs. Counts are from `perf stat` on the nodes, for each query.

    freshet bench headline --namespaces 100 --rows 10000 --largest 500 --write-rate 0 \
      --query-rate R --seconds 8 --warm-up 1 --start-at T [--node-flags "--network-threads N"]

| 2,000 queries a second | Node cores | Context switches | System calls | of which `futex` |
|---|---|---|---|---|
| Pooled HTTP/1.1 | 0.65, 0.66 | 4.9, 5.2 | 13.1, 12.2 | 4.8, 4.1 |
| Links | 0.57, 0.57 | 4.0, 4.6 | 11.3, 10.9 | 3.3, 3.0 |
| **Links, polled again (below); 8 network threads** | **0.48, 0.49** | 2.6, 3.1 | 8.4, 8.5 | 0.5, 1.0 |
| The same, 2 network threads | 0.48, 0.49 | 2.4, 2.9 | 8.0, 8.2 | 0.3, 0.7 |
| The same, 32 network threads | 0.48, 0.51 | 2.6, 3.1 | 8.3, 8.4 | 0.5, 1.0 |

| 20,000 a second, on a saturated machine | Node cores | System calls |
|---|---|---|
| Pooled HTTP/1.1 | 2.66, 2.89 | 6.7, 7.0 |
| Links, 8 network threads | 2.07, 2.53 | 3.8, 5.2 |
| Links, 2 | 2.08, 2.63 | 3.9, 6.3 |
| Links, 32 | 1.91, 2.52 | 3.4, 5.3 |

Links use 12 to 22% less of the nodes' whole CPU. The busier the node, the more frames share a system call. Pooling also
needs a connection for each waiting write: 4,000 batches a second for 200 ms each is 800.

## Against HTTP/2
`cargo run --release -p freshet-bench --example peer_transports` makes calls of 1,100 bytes with replies of 800, over the real links and
over the `h2` crate, with no hyper on top and wide windows. Each end has two threads. The ranges are over three alternations on each of two
quiet virtual machines, built without link-time optimisation. CPU is that of both ends.

| Calls in flight | Links: CPU µs a call | HTTP/2 | Links: p99 µs | HTTP/2 |
|--:|--:|--:|--:|--:|
| 1 | 43-52 | 50-58 | 73-95 | 84-114 |
| 8 | 15-19 | 30-35 | 120-164 | 191-225 |
| 64 | 4.2-6.4 | 25-32 | 209-323 | 939-1,124 |

A lone call is mostly wake-ups, and the two are close. Under load the links get cheaper, because frames share system calls, while HTTP/2 stays near
25 µs. One HTTP/2 connection reached 110,000 calls a second, and one link 350,000 to 590,000. At the headline's load the difference
would be 2 to 4% of a query. That alone would be a weak reason. The other is that a stamp is needed on every *frame*: a header could say when a long
write began, but not that its last bytes were held up. So the links stay.

## Remembering owners
The router's table of who answered last was two generations of hash maps, and is now a `quick_cache` of one shard, whose evictions do not
depend on its random hashes. `cargo run --release -p freshet-bench --example owner_hints` at fab14e2, on the same machines, in nanoseconds for each request:

| Namespaces | Two maps, 1 thread | `quick_cache` | Two maps, 4 threads | `quick_cache` |
|--:|--:|--:|--:|--:|
| 1,000 | 26 | 30-39 | 253-404 | 303-459 |
| 60,000 | 69-72 | 38-41 | 809-1,538 | 298-437 |

It is a little slower with few namespaces, by a ten-thousandth of a query, and two to three times as fast with as many as the reference user has.

## The wake-up that nobody asked for
Connections have since [left Tokio's threads](network-threads.md), which made this needless.

A query needs 2.5 wake-ups on average: one if it is local, three if it is forwarded. We counted four. hyper passes a
request's body from one half of a connection's task to the other through a channel, which wakes the task that is
already running. Tokio takes that for a yield and wakes a second thread to steal it. `net/repoll.rs` catches such
wakes and polls again at once: 15% less CPU at 2,000 queries a second. At 20,000 on the saturated machine, where
threads seldom sleep, it gave 1 to 5% (2.96, 3.38, 2.21 cores against 2.93, 3.22, 2.14).

## Wrong guesses
- *Fewer threads will be cheaper.* Two, eight and thirty-two cost the same, since Tokio wakes a thread only for surplus
  work. The default is a quarter of the cores, for the sake of admission (`admission.md`) and not of cost. One runtime
  for each core was therefore not built: 2.6 context switches is already near the floor.
- *Running variants one after another will do.* The same binary took 2.6 to 4.3 cores in consecutive runs. Contention
  makes a node *cheaper*, because it batches.
- *Metrics and keys will show in the profile.* Metrics were 0.4% of it. The kernel was 38%, over half of that
  waking and switching threads; the allocator 7%, Tokio 9%, JSON 7%, this crate 6%, hyper 4%.

## What sharing a connection made necessary
- **Cancelling is a frame, and can be stuck behind the write that it cancels.** So each frame is stamped by the
  *callee's* clock, which the caller reckons from the callee's own frames and can only put too early. The callee declines
  a forwarded request that took over two seconds, or was sent before it last woke from a pause. A router that is still
  waiting sends it again. This covers a pause at either end and a delay in the network with one rule.
- **A link that died while idle** would turn the next write into an unknown outcome. A link unheard for half a second
  is pinged first, and replaced if the ping fails. One that owes an answer and stays silent for about four seconds is
  reset, with `SO_LINGER` zero, so that its unsent bytes are dropped.
- **A broken link between two healthy nodes** evicts neither, since witnesses reach both. Their routers go through a
  third node until a probe gets through (`courier.rs`). A link that goes silent, rather than refuses, first holds its
  requests for those four seconds.

## Who is calling
Each end sends a nonce, then an HMAC of both nonces under the roster's secret. Under TLS the HMAC also covers keying
material exported from the session, which authenticates the session itself. So peers need no certificate authority, and
a certificate need not name pod addresses. Without TLS an eavesdropper can neither learn the secret nor replay a
handshake, but someone who can alter traffic can take over an open link.
