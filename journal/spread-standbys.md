# Standby copies of a spread namespace

## The problem
Each segment of a [spread namespace](spread-namespaces.md) was cached by one node. When that was lost, every query read its segments' codes from the bucket: 104 bytes a row, or about a gigabyte
for one of twelve holders of 100 million rows. That went on until the node was evicted and others had downloaded its part, or for a minute more if they lacked room.

A second copy had been rejected because it would halve the capacity. But a namespace takes nodes until it fills an eighth of each, so most have drives to spare.

## Choices
Only the chosen design was built.

| Question | Chosen | Lost, and why |
|---|---|---|
| Where the copy is | On a drive, in the class of other standby copies: no memory, only spare room, and a paced download | A second holder. It would need no change to the cache, but would double the memory, and halve the heat for each byte by which the namespace keeps its place there |
| What is copied | Whole segments, as many as fit in three quarters of each drive | The codes of every segment first. That needs a fourteenth of the room, and would leave each query 25 reads of rows divided by the holders. It is the next step for full drives |
| Which node | The one that covers the least of that holder's bytes | A partner for each holder, which would take all of a lost node's load alone |
| When a standby is asked | When a call to the holder fails or is slow, in that same query | Marking a holder as lost, and dividing later queries otherwise. That is more state, and the queries in flight would still read the bucket |
| Who takes over | The standby, by the old rule that a warm node is preferred. If that would overfill its memory, it goes on answering from its drive for the minute that a restart may take | |

A segment of under 1 MiB gets no copy, since a replica reads it in a few requests and then has it. No real spread namespace has many such. The simulation's all are, so its random runs lift that limit.

Since a [partial answer](partial-answers.md) can be merged in any order, the standbys' answers are added up and stand for the holder's. Winners are read by id, so nothing else changes.
A layout is still only a hint. An earlier build skips the new field, never reports a copy, and so is never asked.

## Results
In the simulation, one of four holders is killed or cut off. The first query afterwards reads nothing from the bucket, where it did without the copies.

## What it costs, and what is left
- Each large segment is downloaded twice, at up to 32 MiB a second for each node. A bulk load outruns that, and is covered only afterwards.
- A standby searches codes on disk without a sieve until it has become the holder, and has read them into memory. By [earlier figures](beyond-memory.md) that takes about five times the CPU.
- A silent holder still delays each query by 0.7 s until it is evicted.
- Zones are not considered, so a zone's loss takes about a third of its holders' standbys with it.
- It was not run on real processes, or under load.
