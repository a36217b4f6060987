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

The marker costs one PUT for each burst of writes, sent beside the burst's first entry, and one DELETE. The first
write of a burst waits for the slower of two PUTs: 167 ms instead of 150 on average. Without that wait, a crash could
leave an acknowledged delete that no sweep would ever find.

A sweep runs one grace period after the cluster loses a node, and otherwise four times in each `purge-within`. A
cluster that has never lost a node makes no listing in its first quarter of an hour.

## Details that took thought

- **A segment's id carries its epoch.** An owner publishes only its own epoch's output, so an unlisted segment of an
  earlier epoch is an orphan for ever, and one of a later epoch is none of our business.
- **An output is kept from the moment a head naming it is *sent*.** If the swap's outcome is unknown, nothing is
  cleaned up; a successor's sweep decides by the head that it finds.
- **An indexer deletes a segment that it could not report.** A paused indexer may finish its PUT long after the owner
  has collected the abandoned name. Since the owner never heard of the result, it cannot have published it.
- **A fenced owner leaves a fresh marker** as it goes, since its last PUTs may have landed after its successor's sweep.
- **Purging is by elapsed time, not by a wall clock in the head.** A successor cannot know how long inherited rows have
  waited, so it purges them after an eighth of the promised time where an owner takes half.

## Left open

A tombstone, which is only an id, is dropped once no older segment has a hidden row. In a namespace larger than one
segment (2 GiB) that is overwritten without pause, that may not happen until the writes stop.
