# Collection

## The problem

Old entries, replaced segments and deleted rows must leave the bucket within a stated time, even if their owner dies
and nobody ever touches the namespace again. But an idle namespace must cost no request, and a listing takes seconds
and is priced like a write.

## Options

Requests are for 60,000 namespaces of which 3,000 were written lately, by arithmetic.

| Option | Each pass | Verdict |
|---|---|---|
| List every namespace's prefix | 60,000 listings | Cost follows the idle namespaces. |
| List the heads, read each, visit the untidy ones | 60 listings, 60,000 reads | The same; and a head does not say whether its log has grown. |
| Only the owner collects, from memory | nothing | A dead owner's deleted rows stay for ever. |
| **The owner collects from memory, and keeps a marker in the bucket while it has chores** | 3 listings for each node | Chosen. |

The marker costs one PUT for each burst of writes, saved before the burst's first entry is sent, and one DELETE. The first
write of a burst therefore waits for two PUTs in turn: by arithmetic, 300 ms instead of 150 on average.

At first the two were sent side by side, which took 167 ms, and only the acknowledgment waited for both. One simulation seed in 100,000
showed the gap: the entry landed, the marker did not, the owner was evicted, and the client gave up. No sweep knew of the entry, which
stayed in the log until the next request. Having the evicted owner save a marker afterwards would not cover a crash, and keeping a marker
for every open namespace would make readers pay for writes. Saving the marker beside a claim that is made for a write would hide the
wait for cold namespaces, and is not built.

A sweep runs one grace period after the cluster loses a node, and otherwise four times in each `purge-within`. A
cluster that has never lost a node makes no listing in its first quarter of an hour.

## Details that took thought

- **A segment's id carries its epoch.** An owner publishes only its own epoch's output, so an unlisted segment of an
  earlier epoch is an orphan for ever, and one of a later epoch is none of our business.
- **An output is kept from the moment a head naming it is *sent*.** If the swap's outcome is unknown, nothing is
  cleaned up; a successor's sweep decides by the head that it finds.
- **When deleted rows are purged** has [a page of its own](purging.md). Here, `purge-within` stands for an hour if it is longer.

## PUTs that land late

The first design swept once, a grace period after a loss, and then deleted the marker. Anything that landed afterwards stayed for
ever: independent testing left 1.8 GiB behind a deleted namespace that way. It had two patches, an indexer that deleted a segment
that it could not report and a fenced owner that left a fresh marker. Both acted *after* the PUT, so both failed if the sender died.
They are gone. The options below were weighed by argument and arithmetic; only the chosen one was built.

| Option | Verdict |
|---|---|
| The sender checks the head after its PUT, and cleans up | Fails when it dies in between, and cannot see an attempt that is still in the network. |
| The sender leaves a marker before its PUT, and nothing else changes | A sweep deletes the marker while the sender is paused. |
| List all of `namespaces/` now and then | Finds everything, but needs each head to judge it: 60,000 reads for each pass, for idle namespaces. |
| Fence each abandoned name with an empty object, and upload only if absent | Needs no bound on lateness, but leaves an object for ever for each failed job, and cannot serve for log entries unless none is ever deleted. |
| Delete all garbage twice | Keeps every written namespace's marker for half an hour, and misses what the owner never knew of. |
| Wait for every PUT's marker, the log's included | Doubles the latency of the first write of each burst. Rejected at first, but later needed as well, [for another reason](#options). |
| **A marker is watched for a period, and data is sent only while most of a period is known to lie ahead** | Chosen. |

An indexer knows that a period lies ahead because it has just saved a marker, beside its reading of the inputs, so a job takes no
longer. An owner knows it from its lease, since its successor saves a marker. Both read the clock before every step of a PUT, so a
process that wakes after an hour renews first and sends afterwards. A live owner's own abandoned attempts, such as the loser of a
hedge, can also land after their object was collected, so the bucket's client reports them and the owner leaves its marker to the sweep.

It costs one empty PUT for each job and each takeover, one more key in a batched DELETE, and two more round trips for a segment of 32 MiB
or more. A namespace that was taken over, or that had an unanswered PUT, is visited twice, and then costs nothing again.

The parts of an unfinished upload hold rows too, and a lifecycle rule takes a day at least. The S3 library cannot list uploads, and
doing so needs another permission, so the upload's id goes into the key of an empty object instead.

## What checking the deadline showed

The simulation used to read every namespace before it looked at the bucket, which did the sweep's work for it, and then allowed twenty
minutes over. Holding it to the deadline with no request showed that sweeps were slow on a full node: a visit failed if the
inherited tail was not indexed yet, the namespace was often released before the next attempt, and each one held its place for ten
seconds. A visit now tells entries beyond a seal from the tail by what it replayed, and a finished namespace gives its place up at once.

It also caught a bug in the new code, in 2 of 6,000 seeds: an evicted owner kept asking for a proof while it held the head's lock, and
its node's sweep waited two minutes for that lock. With that fixed (`56d5519`), `freshet-simulation --first 100000 --seeds 10000` passes.

## Left open

The simulation's faults last under a minute, so only a staged story checks the deadline *while* owners keep dying. A sweep begins a grace
period after its node starts, so nodes that all restart more often than that never sweep.

A tombstone, which is only an id, is dropped once no older segment has a hidden row. In a namespace larger than one
segment (2 GiB) that is overwritten without pause, that may not happen until the writes stop.
