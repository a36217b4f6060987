# The bucket emulator and the local cluster

## The problem
Tests and benchmarks need a bucket that is atomic, durable, as slow as S3, wrong on request, and never the
bottleneck. Of the servers tried before this one, none was all of these: s3s-fs let several racers win one
conditional PUT, SeaweedFS stalls for seconds on a contended key, and moto serves 150 requests a second.
So s3s parses the protocol, and the store behind it is ours (`testing/emulator`).

## The store
| Option | Verdict |
|---|---|
| A file for each object: write, fsync, rename, fsync the folder | Not built. Two fsyncs for each small PUT, and between the rename and the folder's fsync a reader sees what a crash would undo. |
| Our own journal, with compaction | Not built. It is a storage engine to write and to get wrong. |
| **redb for records and bodies up to 60 KiB, a file for each larger body or part** | Built. |

One thread decides conditions in order and commits all that wait in one transaction, at most every 2 ms. Readers see
only committed transactions, and redb publishes one only after its fsync (read in its source). A file is synced before the
transaction that names it, starting as soon as the body has arrived, so that its fsync falls within the injected delay.
Completing a multipart upload copies nothing: the record lists the parts' files. There is no orderly stop, so
recovery runs at every start and is well tested.

## Measured
32 cores, ext4, an fsync of 0.25 ms; a shared machine, so the load average is given.

    freshet emulator --data D --latency 100-200
    cargo run --release -p freshet-emulator --example load -- http://127.0.0.1:9000 20

| | |
|---|---|
| 10,000 GET/s and 2,000 conditional PUT/s at once, 4 KiB, 60,000 to 100,000 objects (load 13) | both p50 153 ms, p99 202 ms; the injected delay alone is 150 and 199 |
| CPU and peak memory in that run | 1.3 cores, 217 MB |
| The same under `perf record`, with the machine oversubscribed (load about 70) | all answered, but p50 187 ms, p99 505 ms |
| Start after `kill -9`, 100,000 objects (410 MB) | 1.0 s |
| One 2 GiB object with `curl`, capped at 95 MiB/s (21.6 s) | PUT 22.3 s, GET 21.7 s; peak memory 23 MB; 5.3 s of CPU for both |

The profile is flat: no function takes over 5%, the kernel takes 37%, and the committing thread 16%.

## What it does not do
- It checks signatures only if it is given a secret, as local clusters do ([access.md](access.md)). It refuses `aws-chunked` bodies.
- Small bodies cost more disk than their size: 797 MB for those 410 MB, since 4 KiB and a key just overflow a page. Pages
  freed by a delete are reused, but seldom returned. Files are removed at once (2.1 GB to 56 KB after the delete above).
- A restart forgets unfinished multipart uploads, the faults in force and the counts.
- `kill -9` is tested (`crates/freshet/tests/cluster/emulator.rs`); loss of power is only argued.

## Faults
A request takes effect at a uniformly random instant within its delay. Applying it at either end would hide the
races in which a read sent after a write overtakes it, or in which a reply is older than it looks. A change runs in
its own task, so it lands even if its client hangs up. A cut holds a request at three points: on arrival, before its effect
and before its reply; when it heals, changes already received are applied, however late.

## Processes (`testing/local`)
- **Addresses.** A restarted child must get its port back, and with thousands of outgoing connections the kernel may have
  lent it out. The launcher keeps each port bound with `SO_REUSEADDR` but not listening, which reserves it and still lets the child listen.
- **No orphans.** A child that watched a pipe could not notice anything while paused. So each child asks Linux for SIGKILL
  at its parent's death. That signal follows the parent *thread*, so one thread that never ends starts all children. On
  other systems, children outlive a launcher that is killed outright.

## End-to-end tests (`crates/freshet/tests/cluster`)
Each test has its own cluster with the bucket at 100-200 ms, and compares a namespace with a plain map. They poll for outcomes with
a patience of two minutes and never assert speed; a panic in any process's log fails the test. On the system's first run, 35 of 36
passed. Two tests were wrong: one watched for a takeover through the very node it had cut off, and one gave the disk cache 8 MiB,
below the size at which it is switched on, so its limit could not be exceeded. What they missed is in [memory.md](memory.md).
