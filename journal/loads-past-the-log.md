# Bulk loads that bypass the log

## The problem
One namespace took 22,000 rows a second of 768 dimensions with a kilobyte of text, on 32 cores. [The backlog bounds that](bulk-loads.md), and not the CPU. Each row was also
written twice to the log, indexed by its owner, folded, downloaded and merged. The aim was 150,000 rows a second, at 150 µs of CPU each.

## The design
A load is a copy whose source is a client. The owner binds each part, stores it once, and has indexers build runs of parts. The commit is `Writer::replace`, as for a copy.
So receipts, followers, floors, live keys, billing and collection needed no new rule. The one new rule is that **a load commits only if the namespace's commit stamp has not moved**.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which address? | A `load` field in a write | A path of its own needs a new operation in routing, rights, quotas, deferral and the audit log. An old node refuses the field, and the import then uses the log |
| Who parses? | The owner, which stores typed rows | Storing the JSON would save it about 15 µs a row, which the indexers would pay instead. But types, embeddings and errors need one place that sees the parts in turn |
| Why stage at all? | An indexer can die, and the client has moved on | Sending rows straight to an indexer saves two of four transfers, but the owner would hold hundreds of megabytes for each job |
| A racing write? | It stands, and the load is refused. A plain import then writes through the log | To put the load beneath the writes is wrong for deletes and conditions that found no row. To hold writes back stops them for hours, and for ten minutes after a killed client |
| Where is the load kept? | In its owner's memory, as open outputs | In the head, it would outlast a takeover. But an owner publishes only objects of its own epoch, each run would cost a swap, and a killed load would need its own expiry there |
| How is it resumed? | The owner keeps one running digest, and a later run reads its files again | A progress file can outlive its load, or its input. Reading is several times as quick as loading |
| The order of parts? | Spans of the client's choice | With numbers, a part that gets a 413 could not be halved. Any load that embeds needs that |
| Who names a load? | Its owner, anew at each `begin` | With the client's name, a late part or commit of one attempt could reach the next. As it is, no refusal needs a receipt |
| Adding to rows that are there? | No | The tail would have to be folded under the pause, and a restore point's log could not replay the step |

**The size of a segment** is a sixteenth of the load so far, from 64 MiB up to half of a merge's memory. A fixed 130,000 rows was the first idea. But most of a build runs on one thread, so
every load would end with ten seconds of waiting for its last segment, and a load of 250,000 rows would use two cores.

## Wrong at first
- **A replacement was only a copy's swap.** That kept nothing for undoing, and left a running copy of the namespace with no state to fall back on. Both are what a deletion's restore point is for, so it now leaves one.
- **A restart would have lost a write.** An attempt that begins anew after a takeover must keep the first attempt's stamp, or `--replace` would pass over what was written during that. Hence `since`.
- **Widening an integer has a guard**, which asks the stored rows. A load has none to ask, so it keeps each attribute's largest value, and tests the guard on a row made of those.
- **The import became the bound.** It read Parquet on one thread, at about 20 µs a row. Rows, vectors, their base64 and the batches now have a thread each.
- The first profile had a fifth of all CPU in page faults. That was the test's node, whose cache of under 2 GiB has the allocator return each freed part to the system: 66-71 µs a row with MD5, against 35 with 2 GiB and a CRC.

## Measured
`freshet import` of 260,000 rows from Parquet: real passages, and real vectors repeated with noise. One node, two indexers, the emulator at 100-200 ms with a CRC, and the import
all shared **four cores** of a machine whose load average was about 90. Neither build had link-time optimisation. They ran in turns. The load was timed when it cut a segment at an eighth, and before the import got its fourth thread and the SIMD base64.

| µs of CPU a row, until all is indexed | Rows a second | Node | Indexers | Both | Import | Both, to the last merge |
|---|--:|--:|--:|--:|--:|--:|
| Through the log, three runs | 9,400; 10,100; 7,400 | 98; 103; 99 | 100; 112; 104 | 198; 215; 203 | 27; 29; 27 | 283; 296; 294 |
| As a load, three runs | 14,700; 14,200; 12,900 | 35; 35; 26 | 87; 93; 88 | **122; 128; 114** | 33; 35; 32 | 180; 192; 167 |

Three more runs, with MD5 and a node's cache of 768 MiB, took 162-187 µs. The emulator took 41 µs a row, where it took 70.
Until it is indexed, a row takes 9.2 KB of PUTs where it took 14.9, and 4.5 KB of GETs where it took 13.6. So it crosses the network four times, or five if a node forwards it.

**150,000 rows a second have not been shown**, since no run had the cores. By arithmetic that rate takes 19 cores for nodes and indexers, and 5 for the import. Two bounds lie near it. The import's
busiest thread took 8 µs a row, which allows 120,000, though over a quarter of its time was the zeroing of a heap that was still growing. And a load of a million rows waits about five seconds for its last segment.

Six million rows of 8 dimensions with random ids loaded at 133,000 a second on the same four cores. A node of 512 MiB with indexers of 512 MiB loaded the large rows at 5,400 a second, in 55 segments.

On three nodes with a follower, a replacement had its owner killed, and then the import and an indexer. It began again, was taken up at 155,342 rows, and committed. Of 2,136 counts by two clients meanwhile, each had
the old rows or all the new ones, none was stale, and the slowest took 0.6 s. `freshet verify` then found no unused object.

## Not done
- **A load does not outlast its owner.** A rolling restart makes it begin again. The successor could copy the built segments into its own epoch, if the client kept a signed list of them.
- The commit compares the ids of every pair of segments, on one thread. That is quadratic for ids in random order, and was tried only up to 6 million rows.
- The segments are merged afterwards like any others, which is a second pass. With over 32 small ones, folds wait for that merge, so heavy writes straight after a load can get 429s.
- Staged bytes count against `max_namespace_bytes`, but are billed only at a commit.
- JSON with vectors as numbers is still scanned on two threads.

## What the simulation does
In two seeds of seven, writers also make loads: in any order, with duplicates, taken up midway, or abandoned. A read after `begin` says what the commit must find, and the checker holds every commit to that.
Refusals are not recorded, so a refused load that showed would fail the history. The search of the bucket for dead rows covers what loads leave. `load-ignores-writes` is the planted bug.
