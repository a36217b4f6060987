# Deferrals and probes

## The problem

[Receipts](late-duplicates.md) recognise a duplicate by its key, or by its bytes and retry count. Where that leaves a doubt, a node must refuse a new call or apply an old one twice. With no key:

| Case | Before | Now |
|---|---|---|
| An asynchronous loader clears and fills a namespace five times | fails from its third run | succeeds |
| One row is put and deleted six times under a rate limit, with no fault | five of six deletes fail, in both SDKs | succeeds |
| The same row is deleted again after one lost reply | fails | succeeds |
| `urllib3` sends a DELETE again by itself | an acknowledged write is erased | it stays, also when nginx resends |
| The network holds a write with no header, and then its hang-up | 10 of 10 deleted rows come back | 0 of 10 |

Each bug's file had a proof that no server could do better. All of those assumed that a node says nothing before it decides. But it can ask, and an abandoned attempt cannot answer.

## Asking an SDK

| Option | Why not |
|---|---|
| A 307 to an address with a key | It was built earlier. Python's transports raise on a redirect that keeps its method. |
| A 303 for deletions, and a cookie with each refusal | A prototype mended Python with these two. TypeScript follows no redirect and keeps no cookie. And after a failed GET, the SDK sends the DELETE again with no token. |
| Remember our own refusals of count 0, and let one count 1 through for each | That count 1 may be another call's, whose first attempt was applied. [It has happened](bugs/resend_after_anothers_429.md). The same connection proves nothing, since pools and proxies share them. |
| Never refuse a first attempt, but make it wait | It does nothing after a lost reply, or for a copied DELETE. It is kept for the rate limit, where a change cannot be deferred. |
| **A 202 whose `Location` holds a key** | |

Reading the SDKs showed that both put `Prefer: respond-async` on every request, for turbopuffer's background copies. After a 202 they fetch the `Location` until it says `finished`.
That fetch has retries of its own, and the request is never sent again. So one mechanism gives any call a key, through any proxy, and the owner sees an ordinary keyed change.

Only a first attempt is deferred, since only then is it known that the call has applied nothing. The planted bug `defer-a-resend` shows what happens otherwise.
The SDKs for Go, Java, Ruby and C# send the same header, and [do the same](bugs/transport_copies_deletion.md#fix).

### Where the body waits

The fetch is a GET, with no body, and a load balancer may send it to any node.

| Option | For | Against |
|---|---|---|
| In the token, encrypted | No state. It survives the loss of every node. | Proxies limit addresses, and nginx all of a reply's headers to 4 KB. |
| In the memory of the node that deferred it | Any size. | If that node dies the call fails, where after a 503 the SDK would have tried another. |
| In the bucket | Both. | Two more round trips, and rows that collection and purging would have to know of. |

So a body of up to 1 KiB goes in the token, after any refusal. A larger one is held only if the owner has said that it is a repeat, where the refusal would probably have ended in an error anyway.
Holding every refused body would have put the load that a 429 sheds into memory.

A GET that changes something is a hazard. The token is encrypted under the cluster's secret and bound to its tenant and namespace, so a proxy that allows only GETs lets no change through. It expires before its receipt, so fetching it from a log does nothing.

## Asking any other client

A client with no header follows nothing, but its kernel answers. A closed socket resets when it gets data, and an open one acknowledges. Every reply begins with `HTTP/1.`, so a node can send a byte of it before it has decided.
An interim `100 Continue` would be plainer, but not every client accepts one that it did not ask for.

The price is the client's delayed acknowledgment, 40 ms on Linux. So the question is whom to ask.

| Option | Cost for each write that is no repeat |
|---|---|
| Everyone | up to 40 ms |
| Repeats, known by stored receipts as for the SDKs | a SHA-256, 72 bytes of memory, bytes in the log, a PUT with each fold, and new ways to get a 429 or a 500 |
| Repeats, known by a table of fixed size in memory | Built first, in `38caa6ca`. The counted costs showed 32 MiB allocated by a node's first write. |
| **Repeats, known by two B-trees of 32-bit hashes** | a CRC of 0.15 µs for 4 KB, 1.7 µs for the trees, and 16.5 bytes for five to ten minutes |

The last figures are from a loop over trees of 1.2 million changes each, on a busy machine. At 4,000 batches a second they come to under 1% of a core, and 40 MB at most. Nothing is stored.
A wrong match, of which there is then about one in 2,000, costs only a probe. Changes with a key or a count are not hashed or noted. Every change takes one more allocation, of 3 KB, for its routing, and a forwarded one has one more small field.

The owner decides, just before it sequences the change, and the router probes. The owner's refusal carries a reading of its own clock, which comes back with the change. So the owner knows that the connection was open
*after* it answered the twin, whatever the router's clock did. That is what stops [a frozen router](bugs/frozen_router.md).
Clients that all send the same bytes would overtake one another's probes for ever, so two probes are enough.

A new owner has none of its predecessor's hashes. For five minutes it has each connection with no header probed once, and the connection keeps the reading. That first write is parsed and forwarded twice: 256 allocations where it took 134.
Skipping that when the rows' `updated_at` is old was weighed. It trusts the time of day, and misses changes of settings.

| Median of 20 writes on one connection, with a commit every 45 ms | New bytes | A repeat |
|---|--:|--:|
| Direct | 48 ms | 100 ms |
| TLS | 47 ms | 99 ms |
| Through nginx | 47 ms | 49 ms |

A probe can refuse a change but never excuse one, since behind a proxy it tests only the proxy's socket. That is why the SDKs need the 202 as well.

## Tried on real processes

The synchronous and asynchronous Python SDKs and the TypeScript one repeated deletions, and small and large writes, with and without a rate limit. They did so against a node with TLS,
and through nginx 1.22 with TLS, a path prefix and two nodes in turn. Every call succeeded. When nginx itself resent a deletion whose reply was lost, the namespace that had been created meanwhile stayed.

## In the simulation

Half of its SDK calls now fetch deferred answers and copy their DELETEs, and some calls have no header and a late first attempt. The seeds 0 to 1,999 passed, and 600 from 1799402246000.
`apply-abandoned-attempt`, `successor-probes-nothing` and `defer-a-resend` were caught by the seeds 7, 23 and 63.
But `--require-marks` failed, since no seed reached `ambushes Before Floor`. No theme aims at floors or pulses, whose other three marks were reached only 3 to 14 times.

## The forms of receipts

The code now has three kinds: keyed, numbered and gap. One file converts the five stored forms. New stored forms were weighed, with every answer encrypted and its description inside.
But a cluster writes the old ones until `format-5` is on, so there would be two writers where there is one. And each keyed write would pay for a cipher. For the same reason a head keeps `has_resends`, which earlier builds require.
