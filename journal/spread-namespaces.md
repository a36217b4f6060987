# One namespace over many nodes

Every replica cached all of a namespace. One that did not fit a node's caches read the bucket for each query, however many nodes stood idle.
[Partial answers](partial-answers.md) could already be merged. What was left was to say who has which segment, and to have all parts answer as of one position.

## Choices

Only the chosen designs were built, except for the bound.

| Question | Chosen | Lost, and why |
|---|---|---|
| How a holder knows the hidden rows | The call describes them, as a [difference](../crates/search/src/delta.rs) from any earlier call | Following the log, as we had planned. Each holder would get every write, look up every id, and keep old states for queries that it had overtaken. It would also need a follower's proofs and model |
| Naming a state | A random number, which the replica gives to one state in memory | A position in the log, which says too little after an undo. A hash would cost every commit of every namespace |
| What a holder keeps for a query | Nothing. Winners are read by id | Keeping a shortlist. Any node can now take over any step |
| Writes | They stay on the owner, which [reads blocks](../crates/namespace/src/spread/blocks.rs) from holders | Sending lookups, conditions and filters to holders: three more protocols inside the sequencer. The price is that a write's filter runs on one node |
| Placement | The owner keeps segments where they are, and gives new ones to the emptiest node | Hashing. With ten segments for each node, some node gets half as much again, and a cache that overflows drops all of the namespace's rows |
| Where the layout is kept | In every node's memory. Failing that, nodes report what they have cached | The head, which would be swapped for each move |
| A lost holder | The replica reads the bucket | Another holder, which is just as cold. A second copy of each segment would halve the capacity |
| A busy holder | Its 429 goes to the client | Reading the bucket, which would turn an overload into a collapse |

## The bound

Each holder first searched by itself, and so measured its own first rows in full. Now the holders can be asked for their nearest centroid. That part is searched first, and the others within its last distance.

These are single runs of `freshet bench beyond-one-node` and `hundred-million` on six nodes, on a machine with a load of about 80. The runs with a bound also audited recall, for up to 1 ms a query.

| For each query | Each by itself | With a bound | One node |
|---|--:|--:|--:|
| 400,000 rows of 768 dimensions on disk: reads | 732 | **278** | |
| The same: ms of CPU, at 100 and at 20 queries a second | 35 | **27** | |
| The same in memory: ms of CPU | **12** | 15 | |
| 6 million rows of 64 dimensions in memory: ms of CPU | **22** | 26 | 14 |

We had expected the bound to win everywhere. But at 64 dimensions the time goes into scoring codes with it too, and two more steps wake six nodes twice more. So it is used only while some rows are not in memory.

The bound is one on *standings*, so hits that share it are merged by those. Merged by distance, a row that a short page had lost to the bound could come early in a longer one.

## Figures

A namespace of 1,404 MB, on six nodes with 351 MB of caches each, had a largest part of 252 MB. Twenty queries a second made no read of a segment in the bucket.
Beside 200 batches of writes a second, their p99 was 56 ms, and the nodes made 55 such reads in 12 s. That count includes fetching new segments.
An earlier run without the bound offered 100 a second. The one drive that all nodes shared was then overloaded, and 1.2 reads a query went to the bucket instead.

Six million rows took 60 filtered queries a second with a median of 7 ms and a p99 of 21 ms. One node's p99 was 32 ms. The lowest recall of any kind of filter was 0.997.
With 4,000 batches a second offered beside them, 200 queries a second had a p99 of 14 ms.

A later run had `--rows 300000`: 1,058 MB on nodes with 264 MB of caches each. It took all 100 queries a second with **no read of the bucket**, a median of 11 ms and a p99 of 33.
Beside the writes, p99 was 455 ms, and the nodes made 152 reads of segments in 15 s. We did not find out why it rose.

## A hundred million rows

At 2.3 ms of CPU for each million rows, 200 queries a second would have needed 45 cores. A profile of 8 million showed why: half of the searching was the scoring of codes, and none was sifting.
Vectors of up to 64 dimensions had no sieve. [Now they have](sieve.md#short-vectors).

    freshet node --cache-memory 14GiB --backlog-limit 2GiB ...
    freshet indexer --memory 2560MiB --threads 4 ...
    freshet bench hundred-million --only all --urls URLS

This ran once, on [separate machines](separate-machines.md) of 8 cores with AVX2: six for the nodes, three for nine indexers, and one each for the emulator and the generator. The rows have 64 dimensions.

| 200 queries a second for 60 s, over all 17 kinds of filter, beside 4,000 batches | |
|---|---|
| Query p50; p99; slowest | **32; 75; 205 ms**, against a p99 of 150. None was refused or wrong |
| Lowest recall of any kind | 0.995 |
| Write p50; p99 | 252; 1,163 ms |
| The nodes' cores | 18 in all, of which 16 searched. That is 0.8 ms for each million rows |
| Parts | 5.4-6.3 GB, in 128 segments |
| Loading | 26 minutes, at 64,000 rows a second |

One segment alone takes 0.5 ms for a million. What the 128 segments and the lack of a shared bound each add was not measured.
The first 13 million rows came at 45,000 a second, with every machine mostly idle: the default backlog holds 210,000 such rows. The nodes were then restarted with the larger one.

## Left to do

- A holder is chosen by the size of its caches, and not by what other namespaces ask of them. It makes room by moving those away.
- A spread namespace takes more nodes as it grows, but not as it gets busier.
- A query goes to all its holders at once, so one that killed its process could kill them all.
