# Import, export and verify

These were built for correctness. One design of each was built, so the figures show a size, not a comparison.

## Parallel batches must not reorder one id's rows

With the bucket 100-200 ms away an import needs several batches in flight, and the node orders them as they arrive. A file that
names an id twice, as a log of changes does, would then end on either version. Sending one batch at a time is right but slow, and
dividing rows among lanes by id loses the simple "the first N rows are in" that `--skip` needs. So each batch keeps its ids, and
waits only for earlier batches that share one.

## Verify cannot trust a missing object

An owner deletes what a newer head no longer needs, and a large namespace takes longer to read than the grace period lasts.
Pinning a head would need a write and a protocol; starting again from nothing might never finish. Instead a fault counts only if a
head read after it still needs the object, and the next round skips what was sound. The same race can hide work: a collected entry
looks like the end of the log. So the head is also read right after the log, and if it has passed that end the round is repeated.

Filter indexes are not rebuilt and compared. That would tie "sound" to one version's encoder, and report older segments as damaged.

## Do the tests notice?

Each guard was removed, and its test in `crates/freshet/tests/cluster` failed on the first run:

| Removed | What the test saw |
|---|---|
| The wait for batches that share an id | Ids ended at version 6 of 12. |
| The `Idempotency-Key` | A resend after a lost reply undid a later write. |
| The second read of the head | Merged segments were reported missing (`--grace=0`). |

One wrong guess: that copying the node's rows verbatim gives equal files for equal namespaces. The order of a row's attributes
follows the order in which they entered the schema. Export now sorts them.

## Sizes

A debug build, `freshet dev --nodes 2 --latency 100-200`, on 14 cores shared with other work at a load average near 175, so
wall times say little. Vectors have 128 dimensions. CPU and memory are the tool's own, from `getrusage`.

| Command | Rows | Wall | CPU | Peak memory |
|---|---|---|---|---|
| `import` of `.npy` (f16) with a CSV of 4 attributes | 200,000 | 9 s | 1.5 s | 106 MiB |
| `import` of `.npy` (f32, 512 MB), beside the next | 1,000,000 | 30 s | 3.7 s | 125 MiB |
| `import` of Parquet | 500,000 | 50 s | 9.4 s | 104 MiB |
| `export` (323 MB) | 200,000 | 25 s | 3.4 s | 62 MiB |
| `verify` of 550 MiB in 15 segments, during merges | 1,000,000 | 16 s | 1.5 s | 459 MiB |

Parquet is read through the library's row interface, which needs no Arrow. It costs five times the CPU of `.npy` for each row,
and at 53,000 rows a CPU-second is still five times the 10,000 rows a second that a namespace is built for.
