# Trying the new HTTP server, and an upgrade from `78f40ed8`

A model that wrote neither tried both, on loopback and with the bucket emulator. It found no lost write, wrong answer,
leak or panic. The runs were short, on a busy machine, and mostly of debug builds.

## What it found

**A rollback can fail an SDK's write.** Once every member is upgraded, nodes defer bodies of over 1 KiB, though
`format-8` is still off. If a node is then rolled back and gets the fetch, two cases end in a 503 that says "its body
is gone". Nothing is applied twice.

| Case | Seen | Likely cause |
|---|---|---|
| An old node answers the fetch, and the fetch is repeated | 11 of 18 | It sends `Answered`, at which a new holder drops the body. The old build kept it for such a repeat |
| The holder has stopped, and an old node gets the first fetch | 4 of 4 | The old build does not know of the spare copy |

Both need a rollback between a 202 and its fetch, which an SDK sends at once. Neither occurred under the SDK's load.

**Old nodes give a token a 401.** A new node makes tokens in a mixed cluster, but only new nodes accept them. Their
filters held with owners of both builds. The upgrade guide does not say to wait.

**Trailers are neither checked nor counted.** After the last chunk, `GET /livez HTTP/1.1` passes for a trailer, and an
endless stream of trailers is read until the body's time limit. hyper gave both a 400 at once. Nothing in a trailer is
acted on.

**A client that half-closes after a write may read the single byte `H`.** That is the probe. hyper's server gave a 503.
None of 60 half-closed writes was applied.

Trailers are now checked and counted, and the upgrade guide states the first two.

## What held

| HTTP | Result |
|---|---|
| 59 raw exchanges: pipelining, chunks, doubtful lengths, `Expect`, `HEAD`, HTTP/1.0, gzip, large heads and bodies | The same with and without TLS. The other differences from hyper are harmless |
| About 2,300 requests on shared connections, with keys, tenants, tokens and header orders at random, some through nginx | Each got its own rows and rights |
| A revoked key on an open connection, its token, and a revocation in the middle of a body | 401 |
| Ten kinds of stalled, trickling or unread connection | All closed, after 10 to 141 s |
| curl, `http.client`, requests, httpx and Node's `fetch`, with refusals of bodies of 9 to 30 MB | Each saw its refusal |

The upgrade had three nodes and an indexer. Six clients each checked a query after every write. Three of them were the
official Python SDK 3.5.1, behind nginx.

| Upgrade | Result |
|---|---|
| Up, back, up again, then `format-8` and a kill: 1,476 writes | Every row and answer was right. No call failed |
| Seven kills of either build in a mixed cluster: 600 writes | The same, but for three connections to killed nodes |
| Three pauses and three longer losses, with `--lease 2s` on old nodes: 967 writes | No stale read. One connection broke. The slowest call took 6.4 s |
| 27 uses of new features, by routers and owners of both builds | Each worked or got a 4xx. All 324 namespaces read the same after a rollback |
| Spread namespaces, queries across namespaces, branches, copies and undeletion | The same answers at every step |
| Resends with keys, and key files, across the upgrade and a rollback | Nothing was applied twice. Both builds gave each key the same reach |
| Data, a backup and an export made by `78f40ed8`, under `format-8` | All were whole. The old build refused to start |

nginx did not watch `/readyz`, so it passed some changes to nodes that had yet to join. They gave a 503, and the SDK
sent them again.

Followers, customers' encryption keys, other SDKs and a real bucket were not tried. No call answers 204.
