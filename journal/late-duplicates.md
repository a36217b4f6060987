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

That leaves an attempt delayed in the network, which only an `Idempotency-Key` closes.

## Where keys are remembered

They must survive takeovers. At 4,000 batches a second, a five-minute window is 1.2 million keys.

| Option | Why not |
|---|---|
| In the head | 20 MB and more, rewritten every second. |
| Keep the log for the window, and replay it all | A takeover would read five minutes of rows, 9 GB at 768 dimensions, to learn the keys. |
| In the segments | Merges would have to carry and expire them, and deleting the namespace would forget them. |
| **In the entry, then in a small object written beside each fold** | |

The sizes are arithmetic. The objects are read only when a keyed write arrives, so a namespace that never sees a key
pays nothing. They outlive the namespace's deletion, or a late duplicate would create it again. Expiry goes by each
owner's own elapsed time, so a takeover can only lengthen the window.

## The router makes up no keys

It could give every forwarded write a key of its own, and then resend after an owner's death instead of answering
503. That would cost every busy namespace an extra PUT a second, about 200 MB of remembered keys, and the reading of
300 objects before a successor's first write, all to spare the clients of one dead node a retry that they make anyway.
So a write of unknown outcome is resent only under the client's own key.
