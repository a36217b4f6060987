# What the fixes after `dae61b6f` cost the main job

**No cost shows beyond the old build's range, but a cost of 2-4% in CPU is possible.** Every query and write was answered, and no answer was wrong.

- **Commits:** `dae61b6f` (old) and `a0cdd48d` (new). Each was built with `cargo build --release --locked -p freshet`, so neither is the profile-guided build of a release.
- **Hardware:** a virtual machine with 32 AMD EPYC cores (AVX2) and 128 GiB, which ran nothing else. Its host had other tenants.
- **Method:** the builds took turns, the old one first, three times each, with no warm-up run. Each used its own load generator and emulated bucket, in memory, at 100-200 ms a request. The rows were random in each run. No run was left out or repeated.

The command:

    export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy AWS_METADATA_ENDPOINT=http://127.0.0.1:9
    TMPDIR=/dev/shm target/release/freshet bench headline --seconds 20

Each cell gives all three runs, in order. The last row is for the whole command, which took 63-65 s, and is summed over the CPUs.

| | Old, `dae61b6f` | New, `a0cdd48d` | New runs against the old range |
|---|---|---|---|
| Queries offered, all answered | 401,056; 399,809; 400,138 | 399,521; 400,669; 398,672 | |
| Queries or writes missed | 0; 0; 0 | 0; 0; 0 | same |
| Wrong answers | 0; 0; 0 | 0; 0; 0 | same |
| Query p50, ms | 3.26; 2.21; 2.14 | 2.30; 2.24; 2.21 | inside |
| Query p99, ms | 21.25; 5.63; 5.44 | 5.95; 5.70; 5.63 | inside |
| Query p99 in the busiest namespace, ms | 36.4; 7.10; 6.85 | 7.55; 7.23; 7.17 | inside |
| Write p50 there, ms | 227; 219; 219 | 221; 219; 219 | inside |
| Write p99 there, ms | 356; 258; 258 | 260; 258; 258 | inside |
| Nodes' CPU for each query, ms | 0.752; 0.607; 0.592 | 0.639; 0.618; 0.616 | inside |
| Queries a second for each core | 1,210; 1,549; 1,589 | 1,471; 1,524; 1,527 | inside |
| Cores of the nodes | 15.2; 12.3; 12.0 | 12.9; 12.5; 12.4 | inside |
| Cores of the indexers | 1.33; 0.64; 0.62 | 0.69; 0.64; 0.64 | inside |
| Recall under the worst filter | 0.9980; 0.9970; 0.9975 | 0.9975; 0.9980; 0.9965 | **third run 0.0005 below** |
| Peak node memory, MiB | 5,679; 5,327; 5,306 | 5,371; 5,376; 5,736 | **third run 1% above** |
| Bucket GETs a second | 627; 592; 589 | 590; 598; 601 | inside |
| Bucket PUTs a second | 394; 372; 357 | 363; 374; 378 | inside |
| CPUs' wait for the host, s | 67.9; 1.8; 0.9 | 8.5; 1.7; 2.6 | |

**No median of the new build in this table lies outside the old build's range.** Two single runs do, narrowly: the third run's recall, which is one neighbour in 2,000, and its peak memory.

**The old range is wide because the host was busy during the old build's first run,** which makes "inside" a weak test. In the two quiet rounds, the new build took 1.7% and 4.0% more CPU for each query than the old run before it, and its query p50 and p99 were 1-4% higher. Write latency was the same.
All three new runs took more CPU than both quiet old ones, but two quiet rounds cannot tell so small a cost from noise.

Later commits changed only pages, times in paths, East Asian text and backups, and were not timed.
