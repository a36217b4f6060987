# Late duplicates

## The problem

SDKs resend a write after a timeout, a dropped connection or a 5xx, with no idempotency key. If the abandoned attempt
is sequenced after its retry *and* after a later delete, a deleted row comes back.

## What narrows the window

- A write whose client has hung up is never sequenced. The hang-up drops the request's future, through the router to
  the owner, and the sequencer looks at the last moment, with no wait between the look and the slot.
- A forwarded write is addressed to one incarnation.
- A process that wakes from a pause of a second or more drops the writes and connections that it held.
- The waiting writer and the sequencer race for one ticket. A writer that times out and wins it knows that its batch
  can never be applied, and says so; only one that loses reports an unknown outcome.

That leaves an attempt delayed in the network. We first left it to `Idempotency-Key`, guessing that it would be too rare to see. Then
an overwritten value came back twice in fault runs on real machines: a write abandoned in a short network fault landed 2 s later. That client
sent no header at all, which only [a probe](deferrals-and-probes.md) can help, but the official SDKs were open to the same race.

## Using the SDKs' retry count

The SDKs number their attempts in `X-Stainless-Retry-Count`. Nothing says which attempts belong together, so the request's own hash must.

| Option | Why not |
|---|---|
| Treat the hash as an idempotency key | Upsert, delete, and the same upsert again is ordinary use. The third would be acknowledged and lost. |
| Remember every request's hash, and answer a resend from it | The same, whenever the third needs a resend. And every write would pay for a hash and a receipt. |
| Hash the bytes as they were sent | Python's gzip header holds the time, so its attempts differ. The SDK test asserts that they do. |
| **Remember only resends, and refuse lower counts with a 503** | |

Only the last was built at first. A wrong match costs it a retry and never a write. But it left a resend free to undo whatever followed its applied attempt, so
every SDK write now [leaves a receipt](bugs/resend_after_lost_reply.md), and a resend that finds one changes nothing. [The guarantees](../docs/api/resends.md) give the rules.
A count's receipt is stored, inherited and expired exactly like a key's, so it survives whatever that does.

The simulation's SDK-like clients have half of their first attempts held back for up to 8 s. Its checker takes a whole call for one
operation. The planted bugs `apply-overtaken-attempt`, `successor-forgets-resends`, `apply-ambiguous-resend` and `refusal-leaves-no-receipt` test that.
When the first two were added, 99 and 27 of the first 200 seeds caught them (`scripts/plant-bugs NAME --seeds 200 --failures 200`).

## Where receipts are kept

They must survive takeovers. At 4,000 batches a second, a five-minute window is 1.2 million keys.

| Option | Why not |
|---|---|
| In the head | 20 MB and more, rewritten every second. |
| Keep the log for the window, and replay it all | A takeover would read five minutes of rows, 9 GB at 768 dimensions, to learn the keys. |
| In the segments | Merges would have to carry and expire them, and deleting the namespace would forget them. |
| **In the entry, then in a small object written beside each fold** | |

The sizes are arithmetic. The objects are read only when a write needs them, so a namespace that never sees a key
or a retry count pays nothing. They outlive the namespace's deletion, or a late duplicate would create it again.

## When receipts expire

At first each owner kept a receipt for one window from when it learnt of it. That is safe, but a successor then holds its
predecessor's 1.2 million receipts for five minutes while it adds 1.2 million of its own. The table holds about two million, so
one orderly restart at the reference rate gave 78 s of 429s: 311,021 of them in `keyed_writes_at_the_reference_rate_survive_a_handover`, which now sees none.

| Option | Why not |
|---|---|
| A table twice the size | A rolling restart changes owner several times, and each renews everything. |
| A time of day in each receipt | A clock that is ahead, or jumps, would forget receipts early. Nothing else here trusts it. |
| Send the remaining times with a handover | It does nothing for a crash or a release. |
| The time left for each object, in the head | Receipts still in the log, which are many when indexing lags, would be renewed. |
| **A clock that belongs to the namespace** | |

Only the last was built. The namespace's *age* is the sum of the times that its owners measured on their monotonic clocks. It is
saved in every head and receipt, and a successor goes on from the greatest that it finds, once its predecessors are sealed out. It can
lose time but not gain any, so a receipt lasts its five minutes plus whatever went uncounted: a handover's pause, or the time from
a failed owner's last receipt or head until its successor serves. A namespace with no owner does not age at all, so a node still
remembers when it first saw a head's receipts, and lets a later sweep delete them.

## The router makes up no keys

It could give every forwarded write a key of its own, and then resend after an owner's death instead of answering
503. That would cost every busy namespace an extra PUT a second, about 200 MB of remembered keys, and the reading of
300 objects before a successor's first write, all to spare the clients of one dead node a retry that they make anyway.
So a write of unknown outcome is resent only under the client's own key.
