# Profile-guided optimisation

Much of a small query's time goes to HTTP, JSON, routing and scheduling: long chains of small functions, with branches that nearly always go one
way. No single one is worth tuning by hand, but a compiler that knows the counts can inline and lay out all of them.

## What it gains

**About a tenth of the CPU**, also on loads that it was not trained on. These compare the release build of 998813d with the wheel's program, built from
the same code. That commit predates the present index, cache and threads, and the gain has not been measured since.

The machine was shared and overloaded, so both builds ran over the same seconds, and only the ratios mean anything. Every round is shown.

| Load | Like the training? | Release | Profile-guided | Change |
|---|---|---|---|---|
| A quarter of the headline: cores of nodes and indexers | the same generator, with five times the data and new seeds | 3.31, 3.20, 2.78, 2.37 | 2.90, 2.80, 2.45, 2.17 | -12%, -13%, -12%, -9% |
| The same: query p99, ms | | 52, 55, 508, 754 | 40, 40, 434, 2,048 | the machine's stalls; nothing can be concluded |
| Real 384-d passages, Euclidean, top 100: the nodes' cores | other data, metric and depth | 1.02, 1.01, 1.08 | 0.86, 0.88, 0.96 | -16%, -13%, -11% |
| Keyword search of 100,000 passages: the node's CPU seconds | never trained | 9.17, 8.48, 8.70 | 8.52, 7.76, 8.24 | -7%, -8%, -5% |
| Indexing that text: the indexer's CPU seconds | never trained | 2.25, 3.09, 2.86 | 2.61, 2.53, 3.01 | +16%, -18%, +5%: noise |

```sh
benchmarks/side_by_side.sh RELEASE GUIDED 4
# For each build at the same time:
freshet bench hot-768 --binary BUILD --vectors passages-384.npy --queries questions-384.npy --rows 50000 --largest 50000 \
    --metric euclidean --top-k 100 --query-rate 500 --write-rate 100 --seconds 15 --warm-up 3 --start-at UNIX_SECONDS
tests/clients/run BUILD --nodes 1 -- python3 benchmarks/keywords.py speed PASSAGES QUESTIONS   # CPU from /proc/PID/stat at its end
```

**The whole headline, and so the effect on p99, was not measured.** The one attempt on a quiet machine allowed ten minutes for the builds, which was too little.

The cost is in building. With 8 jobs on that busy machine the wheel took 26 minutes: 6 for the generator, 9 and 8 for the two release builds, and under 2 for training.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where does the profile come from? | Each build of the image or the wheel trains its own. | A stored profile. It is megabytes of binary that any change to a function silently makes stale, and only one version of LLVM reads it. |
| Which builds? | Only those two. | `cargo build`, which would need a second tool and three times as long. |
| Who offers the load? | A separate, ordinary build, which also runs the bucket emulator. | The counting program itself. The image's program has no generator. Nor can one profile serve both programs: Cargo's features change the names of symbols, by which counts are looked up. |
| What load? | Two runs of `freshet bench` of 20 s each: 128-d rows in memory, and 768-d rows on disk with vectors as JSON numbers. | The headline alone, which reads no disk. |

## Traps

- **A process saves its counts only when it exits in good order.** The benchmark kills its cluster, unless it is told to `--keep` the data.
- **Code that training never ran is compiled for size.** That would include the AVX2 kernels on a builder that has AVX-512, and all of keyword search.
  So the profile is merged with `--sparse`, which drops such functions from it, and LLVM's `-pgso=false` turns off favouring size. What each of the two
  is worth was not measured.
- **`RUSTFLAGS` replaces the flags in `.cargo/config.toml`.** The script adds its own with `--config` instead, and checks that they arrived.
- **The first load at 768 dimensions was too heavy** for a counting program: 39% of its queries were refused, so it trained the path of overload. Its rate is now under half of that.
