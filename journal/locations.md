# One cluster, one location

## The problem

Members find each other through the roster, and trust whoever knows the secret in it. A copy of the bucket holds both. So
a node started on a copy, as in a restore drill, called the original's members, was admitted to their roster, and was given
their namespaces. In an independent test, 12 of 20 writes that production acknowledged were lost, and a DELETE sent to the copy
deleted production's namespace. A mistyped prefix started an empty cluster that reported ready.

There are four cases. A copy under another prefix, in another bucket, or *under the same name on another server* must be kept
apart. One store reached through two endpoints must stay one cluster. The last two look alike from their names.

## Options

Only the chosen ones were built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| The roster names its bucket and prefix | **Chosen**, as the first check. It needs no live member, but cannot see another server. |
| The roster names the endpoint too | Refuses a second proxy, and passes two servers that are both `minio:9000`. |
| The roster records an object's ETag or modification time | ETags are hashes of the content, and replication and disk snapshots keep times. |
| A callee accepts only callers that its roster lists | Sound, but applicants could not hand their admission to a member, which is what lets 256 join in a few swaps. |
| Every connection's handshake includes a read of the bucket | Adds a round trip to the bucket to each new connection, which the failure detector would take for slowness. |
| A starting process writes a random object, and asks a member to read it | **Chosen**, as the second check. |

The second check is made in the one function through which all calls go, not only at start. If the original is silent when a
node starts on a copy, the node must start, since that is also what a restart after a crash looks like. It then asks each member
again before calling it. One that answers "no such object" is never called, and is dropped from the copy's roster. A member that
finds the object also vouches for those it has confirmed, so a normal start asks at most three members, once.

This adds a PUT and a GET to a start, and nothing to a query or a write.

## Adopting and creating

`freshet adopt` swaps the copy's roster for one with a new secret and no members. Heads are not rewritten: an owner that the
roster does not list is evicted already. The version jumps by 2^32, because a head copied later than the roster may name an owner
that joined in between, and nodes would wait for ever for a roster new enough to show it.

Creation is a flag of the node, not a command of its own. A separate command would need a Helm hook, which runs either before
the service account exists or after `--wait` has waited for the nodes. The price is that a flag can be left on.

## Replies that are not the store's

The client library judges by status. So a gateway's 404 meant "no such namespace", and a delete was acknowledged and dropped.
Looking for the rest of the class found worse: a maintenance page with an ETag acknowledged a PUT that was never stored, and any
HTML page parsed as an empty listing. One layer under the library now checks the form of each reply that would settle something,
and turns the rest into failures. Requiring `x-amz-request-id` would be simpler, but not every store sends it. The codes are a
table, so that another kind of store adds a row.

## What went wrong on the way

- The check first ran before the process's other tasks. Its 300 ms then counted as a stall, which buys peers extra patience, and
  evicting a paused node took a median of 1.30 s in the simulation instead of 0.97 s.
- The extra requests reshuffled the seeds, and two tests failed for older reasons ([bugs.md](bugs.md)). For the churn in a split we
  first blamed returning members that heard each other. Requiring every ping to be answered left 33 of 300 seeds failing. A trace
  showed plain arithmetic: three members, returning seven times, at two swaps each. With a back-off that grows faster, 1 of 300
  still failed, until [one process tried for the others](failure-detection.md). These counts come from raising the number of seeds in
  `testing/simulation/tests/membership` and `scenarios`.

## What is left

- A copy under the original's name starts without adoption if no member of its roster answers. It cannot reach the original.
- A *running* process whose endpoint is pointed at a copy, or whose roster is overwritten by replication, is not detected.
- A proxy that sends the store's own error document, or a bare 200 with a strong ETag, is believed.
